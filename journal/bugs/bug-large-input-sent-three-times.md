# A large input is sent a third time, and a last copy comes late

**Found by** the simulator, in three fresh seeds (K68). They cost time and bandwidth. The first [two](bug-image-for-a-dead-worker.md) are fixed, and the third is K53.

| seed | trace | fixed scenario |
| --- | --- | --- |
| `920020654 --large-inputs` | A partition held up an input of 39 KB on its way to a head of the tree. A restart's image repeated it. `LogBroadcaster::announce` notes neither as under way, so the answer to a heartbeat sent it again. | `test_an_input_that_an_image_has_repeated_is_not_sent_again` |
| `920021194 --large-inputs` | A spare died while the entry in which it joined was being written, and its successor at the same address was sent an image. The leader then told the dead joiner, which replaced its note of what was under way to that address. So the next restart sent the inputs again. | `test_a_process_at_a_dead_joiners_address_is_sent_no_other_image` |
| `920012228 --routed` | Store 0 was behind a slow link that lost packets. It fetched two chunks of 4 MB without a pause, at about 190 kB/s, and the simulator's minute ended after 8 s of that. This is [K53](bug-slow-links-outlast-the-simulator.md). | `test_a_store_behind_a_slow_and_lossy_link_has_its_copies_within_a_minute` |

**Fix.** A large image that is sent to a head of the tree is noted as under way, which is safe since it needs nothing before it. Workers further down are not noted, since the leader would not hear of a break between them.

**Test.** `test_inputs_under_way.py`, whose first story fails without the fix. It costs nothing.
