# The manual's own etcd delayed ticks, and a refused login had no reason

**Found by** a model that tested the operator's tools.

**How it showed.** With etcd's defaults, losing its leader delayed a tick by 0.3 to 0.8 s. After `auth enable`, the run halted with "etcd does not answer", whatever the certificate.

**Cause.** Ticks are sealed 0.7 s ahead, and etcd's default election takes over 1 s. Its JSON gateway refuses a login by certificate, in plain text, which was thrown away.

**Fix.** The manual gives the flags with which `node` starts etcd, and with those the wait was at most 0.11 s. The status quotes etcd's refusal and names the way out. Logging in would be a feature.

**Test.** The tester's scripts, by hand. There is no test in the repository.
