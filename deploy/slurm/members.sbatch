#!/bin/bash
# An ensemble as a Slurm array job, in which each task runs one part of the members.
#
#     job=$(sbatch --parsable --array=0-9 members.sbatch PARTS forecast --from noon --hours 36 --members 1000)
#     sbatch --dependency=afterany:$job --cpus-per-task=8 --wrap 'tickgrid merge PARTS/* --out odds'
#
# PARTS is a folder that all nodes share, and the rest is a `forecast` or an `ensemble` with no --out. A task whose node
# is lost is requeued, and goes on from the members that it had finished. If `merge` names a part that is unfinished,
# submit the same array again: it runs only the members that are missing. TICKGRID names a program with your own model.
#
#SBATCH --job-name=tickgrid-members
#SBATCH --ntasks=1
#SBATCH --cpus-per-task=8
#SBATCH --mem-per-cpu=1G
#SBATCH --requeue
#SBATCH --open-mode=append
set -euo pipefail

parts=${1:?name a folder that all nodes share}
shift
if [ "${SLURM_ARRAY_TASK_MIN:-}" != 0 ] || ((SLURM_ARRAY_TASK_MAX + 1 != SLURM_ARRAY_TASK_COUNT)); then
  echo "Submit this with --array=0-N, where N is one less than the number of parts." >&2 && exit 2
fi
exec "${TICKGRID:-tickgrid}" "$@" --threads "${SLURM_CPUS_PER_TASK:-1}" \
  --part "$SLURM_ARRAY_TASK_ID/$SLURM_ARRAY_TASK_COUNT" --out "$parts/$SLURM_ARRAY_TASK_ID"
