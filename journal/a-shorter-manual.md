# A shorter manual

**The problem.** The README and `docs/` had 32,600 words by `wc -w`, where we wanted about 20,000 for a competent newcomer.
