# Spread factors, custom fuels and burn periods

**The problem.** The model burns too much after a fire's first day, and the analyst had nothing to correct that with but observed perimeters.

**Factors and burn periods are part of the weather's periods.** The front already waits in fuel that is too wet, times its paths anew at each change, and gives the same arrivals at any tick.
So the forecast is cut wherever a control changes, and outside the burn period every factor is 0. The front needed no change.
A branch cannot change its scenario, so both are an input too, and are laid over each later forecast. The top speed has the factors, so one that is too high for the tick is refused.

The other way was to stop the clock of the fire at night. It was not built: smoke, ignitions and observations keep to the real clock, and would each have needed a second one.

**A factor scales only the surface fire**, as FARSITE's adjustment does. Crowns catch by the scaled intensity. Finney's crown fire keeps the standard fuel 10, even if a custom fuel takes that number.

**Custom fuels** come only as FARSITE's `.fmd`, which analysts have already, and which is one line to write. The format is from memory, as no real file was at hand. Each value has a range that
a wrong unit fails. The model has one heat for dead and live fuel, so a file with two is refused.

**Defaults.** Twenty random fires of `bench/same_fires.py`, and both scenarios of Tubbs, have the same digests as before. Any cost was lost in the noise of a busy host.

**Tests.** `test_controls.py`: a factor of 2 halves each arrival, a night adds twelve hours to each, and a copy of a standard fuel burns as that does.
