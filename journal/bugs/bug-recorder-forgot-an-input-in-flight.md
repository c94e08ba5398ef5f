# The fault tests called right ticks wrong

**Found by** a run of CI on an idle machine. `test_a_member_of_etcd_behind_a_slow_link_gives_up_the_lead` reported six wrong tick records from tick 68 of 70, with 7,526 cells for 7,228. Its record was not kept.

**Cause.** The recorder wrote an input down only with its answer. A failing test kills its clients, so an input that was in flight took effect and was in no record. The reference then lacked it, and `first_uncertain_tick` saw no doubt.

**Proof.** With a client that ends between sending and recording, on the released program, the checker reports the same thing: `4 wrong ticks`, from the input's tick to the end, with one input's cells too many.
That run of CI itself cannot be judged again.

**Fix.** The recorder writes `input_sent` before each attempt. An input with no answer makes every tick doubtful that no client had seen when it was sent. Other requests change no tick, so they are still written once.
A closed record is judged as before.

**A first test proved nothing.** It used the usual clients, two of which often get the same tick for their first inputs. That is a doubt too, so the test passed without the fix.

**Test.** `tests/tools/test_recorder.py`.
