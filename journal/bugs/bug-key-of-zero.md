# Python took a key of 0 for no key

**How it showed.** An input that was sent twice with `key=0` was added twice. Found by a tester of the clients.

**Cause.** `send` drew a key whenever the given one was false.

**Fix.** It draws one only for `None` or an empty text. **Test.** `test_a_key_may_be_zero`. **Cost.** None.
