# A retry from Python applied an input twice

**How it showed.** `ignite` raised Unavailable while the stores were away. The caller called it again, and the log had the
input twice. Found by the review of b246a04.

**Cause.** `send` made up a key and forgot it, and `ignite`, `firebreak` and `wind` took none.

**Fix.** Any exception out of `send` carries `key`, and all four take it. After an attempt whose fate is unknown, a refusal
that is only one gateway's word, such as 401, no longer counts as the input's refusal.

**Test.** `tests/cluster/test_python_client.py`.

**Cost.** Such a refusal now takes `patience_s`, and ends in Unavailable. A caller who sends the input again without the key
still adds a second one.
