# Weather files, times and positions

**The problem.** Trials of 897f3e2 as a forecaster would use it found wrong fires that came with no message. A restart from an exported
perimeter burnt 287 ha in place of 813, since the old run's `time_s` was counted from the new start. A clock's `hour` gave 21 cells in place
of 814. An ignition without a zone, beside weather with one, was hours late. East of Greenwich, degrees lit a cell near the corner.
Many ordinary files were refused, some for the wrong reason.

## Refusing what runs have accepted

Every process reads the scenario and the input log again, so a new refusal would lock an old run out of its own folder.

| option | verdict |
| --- | --- |
| give doubtful files their likelier meaning | an old run would change its weather half way, and a right guess cannot be told from a wrong one |
| refuse only where `Setup::warn` is set | does nothing for live inputs |
| a document knows whether a run has accepted it, and `refuse_if_new` asks | chosen |

So what 897f3e2 read keeps its meaning, or is refused while it is new. What the importer writes for a file that it read before is
unchanged too, since that is part of the fingerprint.

**A wrong guess.** Marking the scenario and the inputs seemed enough, and the unit tests agreed. A folder written by 897f3e2 still would not
export: imported ignitions are a third document. With that marked, the folder (a clock's hour, fractions for moistures, mixed zones, and
a firebreak in degrees in its log) exported the same arrival times, and resumed to the digest that 897f3e2 computes for tick 299.

## Reading tables

Python's `csv` at import time would have made every weather file need Python, and changed the fingerprint. libcsv was not tried: it follows
RFC 4180 in honouring quotes only at the start of a value, and the old reader honoured them anywhere. Boost.Tokenizer does as the old one did,
and was a dependency already. Dates are read by Howard Hinnant's library. Zones are fixed offsets, because workers' tables of zones may differ.

| forms of one file | read alike, before | now | the rest |
| --- | --- | --- | --- |
| 68 of weather | 39 | 57 | refused by line and column, or as empty: missing or damaged numbers, serial dates, a row of totals |
| 57 of ignitions | 43 | 49 | not JSON, or a radius that is no number; a null or NaN radius makes a point |
| 35 of a scenario | 20 | 23 | not TOML, a wrong value, or a `start` that may have the day or the month first |

Both builds then read 2,000 files with one or two random slips each. Taking every carriage return for a line's end had made the new one refuse files
that the old one read, so it ends lines only where line feeds do not. Of the 221 that 897f3e2 reads, 218 now give the same fire, and 3 are refused for live wood of 7%.

A run of one tick with 70,000 lines of weather takes 0.5 s of processor time, where it took 0.2 s.

## What cannot be told

- `hour` from 0 to 23 with no date beside it is also a day's forecast from the start, and is read as that.
- Metres whose numbers are also cells of the landscape are read as cells. Refusing them would refuse every position on a landscape at its projection's origin.
- A wind in km/h under `wind_m_s` passes while it is below 44.
