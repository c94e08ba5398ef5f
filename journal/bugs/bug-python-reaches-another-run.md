# Python's `send_weather` and `forecast` reached another run

**How it showed.** While a run's own gateway heard no leader, they went to another run at an address that the client had once learnt. Found by a model that tested the clients.

**Cause.** `Run.location` gave the program the addresses, but not the run's name. With several addresses, each client in the command chose its run by itself.

**Fix.** `--run` names it. Without that, the command settles on one run before it makes any client.

**Test.** `test_a_run_in_python_keeps_its_commands_to_itself`.

**Cost.** One more request, with several `--url`. The client needs a program that has `--run`.
