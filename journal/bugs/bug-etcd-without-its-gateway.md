# An etcd 3.4 with a configuration file never answers (open)

**Found by** a model that tested our assumptions about other systems.

**How it shows.** Against a sound external etcd that was started with `--config-file`, the run stays `starting`. Only the coordinator's log mentions a 404.

**Cause.** tickgrid speaks etcd's JSON, which 3.4 turns on only as the default of a flag. The client takes the 404 for an outage.

**An untried fix.** On a 404, name `enable-grpc-gateway: true`.

**Test.** `test_an_etcd_without_its_json_gateway_is_named` in `tests/known_issues/test_needless_halts.py`.
