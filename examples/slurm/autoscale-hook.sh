#!/bin/bash
# Starts and drains the jobs of helper.sh, which lies beside this file. Run it as the helpers' user, through:
#   LOCAL_DISK=/scratch tidepool autoscale POOL_FILE --min 64 --max 512 --hook autoscale-hook.sh
# HELPER_OPTIONS holds options for `tidepool helper`, such as "--interface ib0 --plugin-dir /opt/plugins", with blanks between words.
# It is called again while the pool has another size than is wanted. So every job that Slurm has counts, queued or
# running, whether or not its helper has joined the pool.
set -euo pipefail

pool=$1 wanted=$2 active=$3
shift 3
disk=${LOCAL_DISK:?set LOCAL_DISK to a folder on a disk of each node}
read -r -a options <<<"${HELPER_OPTIONS:-}"

# helper.sh names its helper job-JOB-RESTART_COUNT, with JOB as scancel takes it. Other helpers are not Slurm's.
jobs_of() {
  for helper; do
    if [[ $helper =~ ^job-([0-9_]+)-[0-9]+$ ]]; then echo "${BASH_REMATCH[1]}"; fi
  done
}

mapfile -t helpers < <(printf '%s' "${TIDEPOOL_ACTIVE_HELPERS:-}")
declare -A serving
for job in $(jobs_of "${helpers[@]}"); do serving[$job]=1; done

script=$(dirname "$0")/helper.sh
ours=$(bash "$script" --job-name "$pool")
unset "${!SQUEUE_@}" "${!SCANCEL_@}"
# A job that was submitted by hand takes its pool's name only when it starts. Until then it may be this pool's,
# so it counts, and it may be another's, so it is not cancelled. --all shows hidden partitions.
listed=$(squeue --me --all --name="$ours,tidepool-helper" --array --noheader --format='%i %T %j')
declare -A started
queued=() others_queued=0 unjoined=()
while read -r job state name; do
  if [ "$state" = PENDING ]; then
    if [ "$name" = "$ours" ]; then queued+=("$job"); else others_queued=$((others_queued + 1)); fi
  elif [ -n "$state" ]; then
    started[$job]=1
    [ -n "${serving[$job]:-}" ] || unjoined+=("$job")
  fi
done <<<"$listed"
if [ ${#unjoined[@]} -gt 0 ]; then echo "jobs that have started, but have no active helper: ${unjoined[*]}" >&2; fi

missing=$((wanted - active - ${#queued[@]} - others_queued - ${#unjoined[@]}))
if [ "$missing" -gt 0 ]; then
  sbatch --array="1-$missing" --job-name="$ours" "$script" "$pool" "$disk" "${options[@]}"
elif [ "$missing" -lt 0 ] && [ ${#queued[@]} -gt 0 ]; then
  scancel --state=PENDING "${queued[@]:0:-missing}"
fi

# Other jobs go in place of the named helpers that are none of ours.
mapfile -t spare < <(printf '%s' "${TIDEPOOL_SPARE_HELPERS:-}")
declare -A leaving=()
for job in $(jobs_of "$@" "${spare[@]}"); do
  [ ${#leaving[@]} -lt $# ] || break
  if [ -n "${started[$job]:-}" ]; then leaving[$job]=1; else echo "$job is not a helper's job here, so it is not drained" >&2; fi
done
if [ ${#leaving[@]} -gt 0 ]; then scancel --batch --signal=TERM "${!leaving[@]}"; fi
if [ ${#leaving[@]} -lt $# ]; then echo "only ${#leaving[@]} of $# helpers are drained, since no more are jobs" >&2; fi
