#!/bin/bash
# Starts and drains the jobs of helper.sh, which lies beside this file. Run it as the helpers' user, through:
#   LOCAL_DISK=/scratch tidepool autoscale POOL_FILE --min 64 --max 512 --hook autoscale-hook.sh
# It is called again while the pool has another size than is wanted, so it counts the jobs that it has queued.
set -euo pipefail

pool=$1 wanted=$2 active=$3
shift 3
disk=${LOCAL_DISK:?set LOCAL_DISK to a folder on a disk of each node}

listed=$(squeue --me --name=tidepool-helper --states=PENDING,CONFIGURING --array --noheader --format=%i)
mapfile -t queued < <(printf '%s' "$listed")
missing=$((wanted - active - ${#queued[@]}))

if [ "$missing" -gt 0 ]; then
  sbatch --array="1-$missing" "$(dirname "$0")/helper.sh" "$pool" "$disk"
elif [ "$missing" -lt 0 ] && [ ${#queued[@]} -gt 0 ]; then
  scancel --state=PENDING "${queued[@]:0:-missing}"
fi

# helper.sh names its helper job-JOB-RESTART_COUNT, with JOB as scancel takes it. Other helpers are not Slurm's to stop.
leaving=()
for helper in "$@"; do
  if [[ $helper =~ ^job-([0-9_]+)-[0-9]+$ ]]; then leaving+=("${BASH_REMATCH[1]}"); fi
done
if [ ${#leaving[@]} -gt 0 ]; then scancel --batch --signal=TERM "${leaving[@]}"; fi
