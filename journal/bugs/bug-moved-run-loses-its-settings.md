# A run that Slurm moved lost its settings and its authority

**Found by** a model that tested the operator's tools.

**How it showed.** On other nodes, edits of `cluster.toml` were undone, and every client needed a new `authority.pem`.

**Cause.** The job ran `init` afresh. The authority's key is never stored, so nothing could sign for the new nodes.

**Fix.** `init --moved-from` keeps the settings, and each new node takes the roles of one that has gone. The first `init` signs a gateway's certificate for each of Slurm's nodes, about 1 kB each, and the key is still never stored.
The members get a second authority, which follows the first in `authority.pem`. One certificate with every name would not fit a handshake on a large site.
Zones are not kept, since nothing says where a new node stands. A run of an older build gets a new authority once more.

**Test.** `test_a_slurm_job_on_other_nodes_keeps_its_settings_and_what_its_clients_hold`, and `test_slurm.py`.
