# Some wildfire settings were misread, refused or silently useless

| how it showed | the cause | the fix | its test in `wildfire_test.cpp` |
| --- | --- | --- | --- |
| A line of weather with a decimal comma was taken with its columns shifted. | Values were not counted. | Each line must have one value for each heading, and a column that is read must be there only once. | `ALineOfWeatherThatDoesNotFitItsHeadingsIsRefused` |
| A long tick was refused for its smoke, with `g_per_kg = 0`. | The limit ignored that setting. | Without smoke there is no limit. | `WithoutSmokeATickMayBeAsLongAsItLikes` |
| `slope_deg = 45.0` was refused. | It was read as an integer. | Any whole number will do. | `AWholeNumberOfDegreesMayHaveADecimalPoint` |
| An ignition that could light nothing, or was due after the end, passed without a word. | Only the importer looked, and only at points. | The model looks at each, whenever a command reads the user's own scenario, and warns through `Setup::warn`. | `AnIgnitionThatCanStartNoFireIsPointedOut` |

Found by the review of b246a04.

**The cost.** A weather file whose lines leave out their last, unused columns is now refused.
