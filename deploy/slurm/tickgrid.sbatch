#!/bin/bash
# A whole tickgrid cluster as one Slurm job, which saves before its time runs out, and resumes when it is requeued.
#
#     sbatch --nodes=100 --time=4:00:00 tickgrid.sbatch SCENARIO DIR [options of `tickgrid init`]
#
# DIR is on a file system that all nodes share; `tickgrid status --cluster DIR` shows the run. Checkpoints are on each
# node's own disk, below TICKGRID_DISK, which must outlast the job. TICKGRID names a program with your own model.
#
#SBATCH --job-name=tickgrid
#SBATCH --nodes=3
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --requeue
#SBATCH --open-mode=append
#SBATCH --signal=B:USR1@120
set -euo pipefail

scenario=${1:?name a scenario} dir=${2:?name a folder that all nodes share}
shift 2
export TICKGRID=${TICKGRID:-tickgrid}
# A later job may be submitted from another folder.
[[ ${TICKGRID_DISK:-/} == /* ]] || TICKGRID_DISK=$PWD/$TICKGRID_DISK

addresses_of() { sinfo --noheader --Node --nodes="$1" --format=%o | sort --unique --version-sort | paste -sd,; }

if [ ! -e "$dir/cluster.toml" ]; then
  "$TICKGRID" init "$scenario" --dir "$dir" --machines "$(addresses_of "$SLURM_JOB_NODELIST")" "$@"
  echo "$SLURM_JOB_NODELIST" >"$dir/slurm-nodes"
  # Any user of the nodes could take a name in /var/tmp that can be foreseen, and `node` would then refuse it.
  TICKGRID_DISK=${TICKGRID_DISK:-$(mktemp --dry-run "/var/tmp/tickgrid-$UID-XXXXXXXXXXXX")}
fi
[ -O "$dir" ] || { echo "$dir belongs to another user; use a folder of your own." >&2 && exit 2; }

# In any other folder than the first job's the nodes would find empty disks, and begin the run anew.
if [ ! -s "$dir/slurm-disk" ]; then
  [ -n "${TICKGRID_DISK:-}" ] || { echo "$dir/slurm-disk does not name the run's disks; set TICKGRID_DISK." >&2 && exit 2; }
  (umask 077 && echo "$TICKGRID_DISK" >"$dir/slurm-disk")
fi
disks=$(cat "$dir/slurm-disk")
if [ "${TICKGRID_DISK:-$disks}" != "$disks" ]; then
  echo "$dir/slurm-disk says that the run's disks are below $disks, not $TICKGRID_DISK." >&2
  echo "Unset TICKGRID_DISK, or correct that file if they are not there." >&2 && exit 2
fi
export TICKGRID_DISK=$disks

# The saved tick is on the nodes that the run began on, so a job that was given others goes back to wait for those.
home=$(cat "$dir/slurm-nodes")
if [ -n "$(comm -23 <(scontrol show hostnames "$home" | sort) <(scontrol show hostnames | sort))" ]; then
  echo "The run's disks are on $home; waiting for those nodes."
  trap '' TERM
  scontrol requeuehold "$SLURM_JOB_ID"
  scontrol update JobId="$SLURM_JOB_ID" ReqNodeList="$home"
  scontrol release "$SLURM_JOB_ID"
  exit
fi

out_of_time=false
trap 'out_of_time=true; "$TICKGRID" stop --keep-pause --cluster "$dir" || true' USR1
# On preemption Slurm sends every node SIGTERM, and they save. This shell only has to wait for them.
trap : TERM

export -f addresses_of
cluster=$(sed -n 's/^name = "\(.*\)"/\1/p' "$dir/cluster.toml")
srun --label --kill-on-bad-exit=0 --cpu-bind=none --whole bash -c '
  name=$(addresses_of "$SLURMD_NODENAME")
  exec "$TICKGRID" node "$1" --name "${name:?sinfo gave no address for this node}" --data "$TICKGRID_DISK/$2/$name"' node "$dir" "$cluster" &
nodes=$!

# A signal interrupts `wait`.
status=0
while kill -0 $nodes 2>/dev/null; do wait $nodes && status=0 || status=$?; done
if $out_of_time; then scontrol requeue "$SLURM_JOB_ID"; fi
exit $status
