# The cluster and the reference could read one input differently

**How it showed.** After an ignition at x = 799.999999999999930, 177 of 200 ticks differed from those of `reference --inputs`. An
input that nested 32 deep made the log unreadable, and an error could be invalid UTF-8. Found by the review of b246a04.

**Cause.** Boost.JSON 1.81 rounds a long number by how many bytes follow it. Workers parsed an input alone, and the tools parsed
it inside its line. Errors cut values at a count of bytes.

**Fix.** `parse_strictly` converts numbers with `from_chars`, and refuses repeated keys. The log's reader cuts out each input's
text, and gives it to the function that workers use. Values are cut between characters, and the gateway replaces bytes that are no
character.

**Test.** `tests/unit/base/strict_json_test.cpp`; `test_an_input_means_the_same_wherever_it_stands_in_its_line`;
`test_a_refusal_is_valid_json_whatever_it_quotes`.

**Cost.** A number of many digits, in an input or among an import's facts, may differ in its last bit from before. Inputs with a
repeated key, or with a number beyond the range of a double, are refused.
