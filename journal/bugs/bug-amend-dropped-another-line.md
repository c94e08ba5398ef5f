# An amendment dropped another line than was meant

**Found by** a model that [tried amendments](../trials-of-amending.md). It read that line 0 was a planned input. Another client's input came, and `--drop 0` took that back.
A second `--drop` from one reading of the log went wrong in the same way, and so did a command that was given twice.

**Cause.** Lines are in the order of their ticks. A live input goes in before those that are planned, and an amendment takes lines out and puts others in.
The command cannot know when its user read the log.

| option | against |
| --- | --- |
| print the line that is taken back | This was the first mend. The wrong line was gone by then. |
| list the lines in the order of their arrival | It changes what `GET /v1/inputs` has always given, and an amendment still shifts them. |
| a name in each line of the log | It changes that text too, which programs compare and feed to `--inputs`. |
| take only the line itself | A perimeter has 64 KiB, and a run at rest has no `GET /v1/inputs` to copy it from. |
| **refuse a number that may have been another line's** | It costs a second command in those cases. |

**Fix.** A number counts only if no reading of the log can have shown another line under it. That holds before the first live input, and for all lines
if none is planned after a live one. It holds for none in an amended run. The refusal shows the line that has the number now, and a name for it: its tick, and a hash of its key and text.
The Python client knows what it has shown, and sends that line.

**A wrong guess.** The lines before an amendment's first changed tick seemed safe. They are not. A planned line is read as line 0, a live one goes in before it, and the planned one is dropped.
Nothing in the new run then shows that line 0 was ever another.

**The 409.** An amendment first stops the run. If `up` dies then, the log says "stop" until the next `up` has begun again. A request in between was refused for good, and now gets 503.

**Tests.** In `test_amend.py`: `test_a_number_that_may_have_been_another_lines_is_refused`, `test_the_python_client_drops_the_line_that_it_has_shown`
and `test_a_request_that_is_repeated_after_a_crash_is_not_refused_for_good`.
