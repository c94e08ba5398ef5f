# etcd 3.5 was accepted, though it had never been run

**How it showed.** It did not. A model that reviewed the tests noticed that none had ever run that version.

**Cause.** The supervisor reads and writes etcd's own files, and its list of versions rested on reading etcd's source.

**Fix.** `up` and `node` run only 3.4. Neither Debian 12 nor conda-forge had a 3.5 to test. An etcd of your own is not asked for its version, since only its API is used.

[3.5 has since been tested](../etcd-3-5.md), and is accepted.

**Test.** `test_an_etcd_that_has_never_been_tested_is_refused`.
