# Rasters were misread in silence, and a fire that was cut off looked whole

**How it showed.** Canopy bands named `tcc` and `chm` were dropped (814 burnt cells, not 87). An `.lcp` whose header said degrees held percent (2,653, not 610).
A cover of 254 became closed forest (40, not 814). Canada's code for water burnt as grass (755, not 221). A fire of 484 ha was exported as 108 ha.

**Cause.** The importer took the first sign that it met, matched parts of names, and clamped what did not fit. The export did not know where the data ends.

**The rule.** Every sign must agree, and every band must be accounted for while a layer is missing. Only the scenario can overrule a sign, so each refusal has a mend.
Values are checked only under fuel that burns, since a sea of 254 harms nothing. Worcester, Santa Ana, Tubbs and Camp import to the same pages as before.

| option | why not |
| --- | --- |
| fall back on FARSITE's order for bands with unknown names | an alphabetical stack would be misread |
| let the elevations overrule a header | degrees over smoothed elevations look like percent |
| refuse any mix of Anderson's codes with Scott and Burgan's | edited American maps mix them, as our own test landscape does |
| refuse Anderson's codes outside the United States | Spain and others use them |
| count the fire at the edge in a total | it would change every run's records |
| find the margins from the map's backdrop | it is sampled, and has unknown codes as 0 too |

So the import lists the margins' plots that touch fuel (713 boxes in Worcester, 1,718 in Camp), and `/v1/model` gives the cells beside them. A sampled export asks for those cells
as well. It need not pause a live run, since arrival times show which had burnt by its tick.

**What is left.** Codes 1 to 13 of another country than Canada cannot be told from Anderson's. Nor can gentle hills in feet, with no slopes beside them, from steeper ones in metres,
nor trees in feet from short ones in decimetres. A run that was imported before margins were listed at first said `cut_off=no` at a margin. It now takes
its margins from the backdrop, so it may say that it reached one a few plots early, and knows no gap that is hidden from the sides.
