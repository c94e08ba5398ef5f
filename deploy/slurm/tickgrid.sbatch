#!/bin/bash
# A whole tickgrid cluster as one Slurm job, which saves before its time runs out, and resumes when it is requeued.
#
#     sbatch --nodes=100 --time=4:00:00 tickgrid.sbatch SCENARIO DIR [options of `tickgrid init`]
#
# DIR is on a file system that all nodes share; `tickgrid status --cluster DIR` shows the run. Checkpoints are on each
# node's own disk, below TICKGRID_DISK, which must outlast the job. TICKGRID names a program with your own model.
# The run leaves snapshots in DIR/snapshots, from the last of which a requeued job starts if it is given other nodes.
#
#SBATCH --job-name=tickgrid
#SBATCH --nodes=3
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --requeue
#SBATCH --no-kill
#SBATCH --open-mode=append
#SBATCH --signal=B:USR1@120
set -euo pipefail

scenario=${1:?name a scenario} dir=${2:?name a folder that all nodes share}
shift 2
[[ "$dir ${TICKGRID_DISK:-}" != *://* ]] || { echo "Name folders on a mounted file system, not URLs." >&2 && exit 2; }
export TICKGRID=${TICKGRID:-tickgrid}
# A later job may be submitted from another folder.
[[ ${TICKGRID_DISK:-/} == /* ]] || TICKGRID_DISK=$PWD/$TICKGRID_DISK

# A line for each node, with its name and its address. Slurm is asked once, since a call from every node can swamp it.
TICKGRID_ADDRESSES=$(sinfo --noheader --Node --nodes="$SLURM_JOB_NODELIST" --format='%N %o' | sort --unique --version-sort)
export TICKGRID_ADDRESSES

hostnames() { scontrol show hostnames "$1" | sort; }
lacks_any_of() { [ -n "$(comm -23 <(hostnames "$1") <(hostnames "$SLURM_JOB_NODELIST"))" ]; }

init() {
  local anywhere
  mapfile -t anywhere < <(sinfo --noheader --Node --format='%N %o' | sed 's/.* /--may-move-to=/' | sort --unique)
  "$TICKGRID" init --dir "$dir" --machines "$(cut -d' ' -f2 <<<"$TICKGRID_ADDRESSES" | paste -sd,)" \
    --snapshots "$dir/snapshots" "${anywhere[@]}" "$@"
  echo "$SLURM_JOB_NODELIST" >"$dir/slurm-nodes"
}

is_needed_again() {
  local option=$1 earlier=$2
  case $option in
    --from) false ;;
    --inputs | --force-upgrade | --accept-incomplete | --may-move-to) true ;;
    *) [ ! -e "$earlier/cluster.toml" ] ;;
  esac
}

# Makes DIR that of a new run on this job's nodes. If the job dies meanwhile, the next one does all of it again.
init_from_final_snapshot() {
  local options=() option='' word earlier=$dir/earlier-run
  mkdir -p "$earlier"
  # Without cluster.toml, which `init` writes last, the rest is only a draft.
  if [ -e "$dir/cluster.toml" ]; then
    for part in slurm-nodes credentials scenario-copy cluster.toml; do
      if [ -e "$dir/$part" ]; then rm -rf "${earlier:?}/$part" && mv "$dir/$part" "$earlier"; fi
    done
  fi
  # A requeued job repeats its first options, which must not undo the edits of cluster.toml.
  for word in "$@"; do
    [[ $word != --* ]] || option=${word%%=*}
    if is_needed_again "$option" "$earlier"; then options+=("$word"); fi
  done
  # It has the run's `ticks`, which may have been raised since the snapshot.
  [ ! -d "$earlier/scenario-copy" ] || options=("$earlier/scenario-copy" "${options[@]}")
  [ ! -e "$earlier/cluster.toml" ] || options+=(--moved-from "$earlier" --zone none)
  init --from "$dir/snapshots/final" --keep-pause "${options[@]}"
}

if [ ! -e "$dir/cluster.toml" ] && [ ! -e "$dir/snapshots/final" ]; then
  init "$scenario" "$@"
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

if [ -e "$dir/snapshots/final" ]; then
  if [ ! -e "$dir/cluster.toml" ] || [ ! -s "$dir/slurm-nodes" ] || lacks_any_of "$(cat "$dir/slurm-nodes")"; then
    init_from_final_snapshot "$@"
  fi
elif home=$(cat "$dir/slurm-nodes") && lacks_any_of "$home"; then
  # The last job was cut short, so only its nodes have the newest inputs. This one waits for those that are not dead.
  dead=$(sinfo --noheader --Node --nodes="$home" --states=down,no_respond --format=%N | sort)
  wanted=$(comm -23 <(hostnames "$home") <(echo "$dead") | paste -sd,)
  if lacks_any_of "${wanted:=$home}"; then
    echo "The run's disks are on $home; waiting for $wanted."
    trap '' TERM
    scontrol requeuehold "$SLURM_JOB_ID"
    scontrol update JobId="$SLURM_JOB_ID" ReqNodeList="$wanted"
    scontrol release "$SLURM_JOB_ID"
    exit
  fi
fi

rm -f "$dir/snapshots/final"

out_of_time=false
# An order that comes at the same moment outruns a stop, but the job must end all the same.
stop() { "$TICKGRID" stop --keep-pause --cluster "$dir"; }
trap 'out_of_time=true; asked=$SECONDS; until stop || ((SECONDS > asked + 3)); do sleep 1; done' USR1
# On preemption Slurm sends every node SIGTERM, and they save. This shell only has to wait for them.
trap : TERM

cluster=$(sed -n 's/^name = "\(.*\)"/\1/p' "$dir/cluster.toml")
srun --label --no-kill --kill-on-bad-exit=0 --cpu-bind=none --whole bash -c '
  name=$(sed -n "s/^$SLURMD_NODENAME //p" <<<"$TICKGRID_ADDRESSES")
  exec "$TICKGRID" node "$1" --name "${name:?sinfo gave no address for this node}" --data "$TICKGRID_DISK/$2/$name"' node "$dir" "$cluster" &
nodes=$!

# A signal interrupts `wait`.
status=0
while kill -0 $nodes 2>/dev/null; do wait $nodes && status=0 || status=$?; done
# With a GraceTime only the nodes get SIGTERM, and Slurm before 24.05 takes a job that then ends for completed.
was_preempted() {
  [[ $(squeue --noheader --jobs="$SLURM_JOB_ID" --Format=State,PreemptTime) =~ ^RUNNING\ +[0-9] ]] &&
    ! grep --quiet --no-messages --word-regexp 'stopped\|finished' "$TICKGRID_DISK/$cluster"/*/ending
}
if $out_of_time || was_preempted; then scontrol requeue "$SLURM_JOB_ID"; fi
exit $status
