# `tickgrid trust-log` repeated the operator's word

**How it showed.** With etcd cut off, the command went on trying for two minutes. A word that was given to one leader was taken by the next, and one that was given before a machine was restored was still on its way afterwards.

Found by the outside audit, and by a tester of the operator's tools, who lost an acknowledged input that way with a word that was true when it was given.

**Cause.** The gateway sends the word once, but the command treated it as any other order: after a 503 it tried the next gateway, and then all of them again.

**Fix.** The command chooses a gateway by its status, posts once, and reports the answer. It waits for 15 s at most.

**Test.** `test_the_operators_word_is_given_once`, in `tests/cluster/test_next_gateway.py`.

**Cost.** After a 503 the operator must read the status and decide again.
