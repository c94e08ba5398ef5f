# A stopping gateway refused a good input

Found by a model that tested the clients. Without TLS, a gateway that got SIGTERM while a body was on its way answered
400, though another gateway might apply the input.

**Cause.** A stopping gateway shuts its connections for reading, and took that end for the client's mistake.

**Fix.** A request that ends early gets no verdict, whoever ended it.

**Test.** `test_an_input_that_is_cut_short_gets_no_verdict`.
