#!/bin/bash
# One helper as a Slurm job.
#   Grow the pool by eight:  sbatch --array=1-8 helper.sh POOL_FILE LOCAL_DISK [OPTION...]
#   Drain one:               scancel --batch --signal=TERM JOB_TASK    (such as 36_2; a bare 36 drains all eight)
# Plain scancel drains too, but kills after the cluster's KillWait. The pool survives that as it does a crash.
# POOL_FILE's seeds should name helpers that stay. LOCAL_DISK is a folder on a disk of each node, not in memory.
# The options go to `tidepool helper`. Give the same --plugin-dir as the pool's other helpers have, and then more
# memory too, with sbatch's --mem. A helper joins the seeds' network. To take blocks on another, as InfiniBand may be:
#   sbatch helper.sh POOL_FILE LOCAL_DISK --interface ib0
#
#SBATCH --job-name=tidepool-helper
#SBATCH --nodes=1 --ntasks=1 --cpus-per-task=1 --mem=2G --time=24:00:00
# Drain five minutes before the time limit:
#SBATCH --signal=B:TERM@300
set -euo pipefail

# The name that tells one pool's jobs from another's. autoscale-hook.sh asks for it with --job-name POOL_FILE.
job_name() {
  local file=$1
  if [ -d "$file" ]; then file+=/pool.toml; fi
  echo "tidepool-helper-$(realpath -- "$file" | sha256sum | cut -c -12)"
}
if [ "${1:-}" = --job-name ]; then
  job_name "$2"
  exit
fi

pool=${1:?usage: sbatch helper.sh POOL_FILE LOCAL_DISK}
disk=${2:?usage: sbatch helper.sh POOL_FILE LOCAL_DISK}
# A job inherits the variables for arrays and restarts from the job that submitted it, so ask Slurm for those.
# One task of an array has the array's own id as its SLURM_JOB_ID, and to Slurm's commands that means every task.
unset "${!SQUEUE_@}"
listed=$(squeue --all --array --noheader --states=RUNNING --jobs="$SLURM_JOB_ID" --Format='JobID: ,JobArrayID: ,RestartCnt: ')
read -r _ job restarts <<<"$(grep "^$SLURM_JOB_ID " <<<"$listed")"
id=job-${job:?Slurm does not list this job}-$restarts
scontrol update JobId="$job" JobName="$(job_name "$pool")"
folder=$disk/tidepool-$id

tidepool helper "$pool" --dir "$folder" --id "$id" "${@:3}" &
helper=$!

# Slurm signals this shell. Each signal also ends a `wait`, so wait again until the helper has gone.
trap 'kill -TERM "$helper" 2>/dev/null || true' TERM
while kill -0 "$helper" 2>/dev/null; do wait "$helper" || true; done

# A helper exits with 0 only once it holds nothing. Otherwise its folder stays, for a helper restarted on it.
wait "$helper"
rm -rf -- "$folder"
