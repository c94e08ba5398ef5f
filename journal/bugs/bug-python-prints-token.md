# The Python client printed its token in an error

**How it showed.** A token read from its file, newline and all, made every call raise a ValueError that held the whole token.
Found by the review of b246a04.

**Cause.** The token went into a header as it was given, and `http.client` quotes a header that it refuses.

**Fix.** The token is stripped and checked once, by a message that does not repeat it. So are URLs, where a token can land by
mistake. What a server says is cleared of the token, and redirects, which took it to another server, are not followed.

**Test.** `tests/cluster/test_python_client.py`.

**Cost.** A gateway behind a redirect must be named by its real URL.
