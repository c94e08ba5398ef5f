# Machines whose names nobody could resolve got shards, and queries failed

**How it showed.** Six machines joined twenty under host names that were in no `/etc/hosts`. Ticks went on, and every query got 503. Found by a model that tested large clusters.

**Cause.** A process reaches an unknown name only once that machine has called it. In a larger cluster a newcomer does not call each gateway.

**Fix.** A machine that the cluster file does not list, and that itself finds nothing but loopback under its name, tells the others the address from which it reaches etcd. It keeps its name for all else.

**Test.** `test_a_machine_whose_name_nobody_knows_is_reached_at_its_address_of_the_day`.

**Cost.** Such a machine's roles [are started again if its address changes](bug-joiner-keeps-its-old-address.md). Behind a translating router, its name must lead to the outer address on the machine itself too.

**Still open** (`tests/known_issues/test_private_name.py`). A name that only its own machine resolves to a real address, as in some containers, is still taken to be known. Give the address as `--name`.
Going by addresses always would keep any unlisted machine from being followed to a new one.
