# Rain under another heading was lost

Found by a model that tested users' files. With `prec` or `PPT (mm)`, 309 cells burnt for 1.

**Cause.** Only a few words were known for rain.

**Fix.** In a file with no known rain, a column with another name for it, or with an unexplained unit of depth, is
refused.

**Test.** `test_rain_under_another_heading_is_not_lost`.
