# An amended run forgot refusals and the pause

Three models that tested amending each found it. After a cluster's second amendment, the retry of a dropped input got 200. Under `up`, a refusal and a pause were lost if etcd stalled during an amendment.

**Cause.** Both were only in etcd, which `amend --stores` does not read. `up` asked a gateway, and after 10 s made do with what it had seen before.

**Fix.** The stores keep them, and [every way to amend reads them there](../inheritance.md).

**Cost.** A refusal waits for one more piece to be synced. The witness has format 15.

**Tests.** `test_the_stores_alone_have_the_refusals_the_pause_and_the_records`, `test_amendment_series.py`.
