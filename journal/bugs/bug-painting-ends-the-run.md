# A query ended the run if the model's `paint` threw

**Found by** a model that tested the clients and users' own models.

**How it showed.** A run that stepped soundly raised its alarm at the first window.

**Cause.** A worker took an exception in any job for a failure of the run, even in one that only reads.

**Fix.** The worker answers that query with the exception's text, as the new outcome `failed`, and the gateway refuses
it with 409. Clients would repeat a 5xx in vain.

**Test.** `test_a_field_that_cannot_be_painted_fails_only_its_query`.
