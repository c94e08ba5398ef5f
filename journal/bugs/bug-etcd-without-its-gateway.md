# An etcd 3.4 with a configuration file never answered, and nothing said why

**Found by** a model that tested our assumptions about other systems.

**How it showed.** Against a sound external etcd that was started with `--config-file`, the run stayed `starting`. Only the coordinator's log mentioned a 404.

**Cause.** tickgrid speaks etcd's JSON, which 3.4 turns on only as the default of a flag. The client took the 404 for an outage.

**Fix.** A 404 is one of etcd's lasting complaints, so the status's reason and the log name `enable-grpc-gateway: true`. To do without that setting would take a client of gRPC.

**Test.** `test_an_etcd_without_its_json_gateway_is_named`.

**Cost.** None.
