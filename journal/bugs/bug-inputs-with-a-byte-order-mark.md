# A file of inputs from PowerShell was "not valid JSON"

Found by a model that tested users' files. The message named no cause.

**Cause.** Its byte-order mark went to the parser.

**Fix.** UTF-8's is skipped, and UTF-16 is refused by name.

**Test.** `test_inputs_as_powershell_saves_them_are_read_or_refused_with_the_cause`.
