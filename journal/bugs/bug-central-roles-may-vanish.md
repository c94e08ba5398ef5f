# `init --lasting` put etcd on machines that may vanish

**How it showed.** The lasting machines were the last three of six. Once the others were given back, the stopped run never resumed. Found by a model that tested durability.

**Cause.** `init` dealt etcd, the coordinators and the gateways from `--machines`, and did not look at `--lasting`.

**Fix.** It deals them from the lasting machines, zone by zone. It refuses a member of etcd that may vanish, and coordinators or gateways that all may.
`node` does not refuse such a file: the members of a run that has begun cannot be changed, so that would strand it.

**Tests.** `test_the_central_roles_go_to_lasting_machines` and `test_a_central_role_that_could_vanish_is_refused`.
