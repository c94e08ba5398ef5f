# One `stop --keep-pause` was obeyed twice

**Found by** a model that checked clients' records against the promises.

**How it showed.** Its answer was lost, and somebody resumed the run. The command then turned to another gateway, and stopped the run again.

**Cause.** It sent no `after`, and the gateway ignored one beside `keep_pause`.

**Fix.** It has the fence of any other order. Without `after` it is still due in any case, as `up` needs when it leaves. The Slurm job asks again if it is outrun.

**Test.** `test_the_retry_of_a_stop_that_keeps_a_pause_undoes_no_later_resume`.
