# shellcheck shell=bash
# Installing and building, for ./run and the checks in .ci/. Source it from the repository's root.

BUILD=${TIDEPOOL_BUILD:-build}
PYTHON=/usr/bin/python3
export PYTHON

say() { printf '==> %s\n' "$*" >&2; }

as_root() {
  if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi
}

has_slurm() { [ -e /etc/slurm/slurm.conf ] || [ -n "${SLURM_CONF:-}" ] || [ -n "$(type -P sbatch slurmd slurmctld)" ]; }

# switch_off PACKAGE SERVICE...: for a package that has just been installed.
switch_off() {
  say "Debian's $1 comes with system services that Tidepool does not use, so they are now switched off."
  say "To have them after all: systemctl enable --now ${*:2}"
  as_root systemctl disable --now "${@:2}"
}

# install_packages KIND...: whatever packaging/KIND-packages.txt lists and this machine lacks.
install_packages() {
  local kind package installed missing=()
  if ! command -v dpkg-query >/dev/null; then
    say "Not a Debian system: install the equivalents of packaging/*-packages.txt yourself."
    return
  fi
  installed=$(dpkg-query -W -f '${db:Status-Status} ${Package}\n')
  for kind in "$@"; do
    [ -f "packaging/$kind-packages.txt" ] || continue
    while read -r package _ || [ -n "$package" ]; do
      case $package in '' | '#'*) continue ;; esac
      # Debian's daemons would start with the settings of the machine's own Slurm, or replace it.
      if [[ $package = slurm-wlm || $package = munge ]] && has_slurm; then continue; fi
      grep -qxF "installed $package" <<<"$installed" || missing+=("$package")
    done <"packaging/$kind-packages.txt"
  done
  [ ${#missing[@]} -gt 0 ] || return 0
  say "Installing ${missing[*]}"
  as_root apt-get -qq update
  as_root env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300 install -y \
    --no-install-recommends "${missing[@]}" </dev/null
  [ -d /run/systemd/system ] || return 0
  for package in "${missing[@]}"; do
    case $package in
      etcd-server) switch_off "$package" etcd.service ;; # It is open to every local user.
      munge) switch_off "$package" munge.service ;;
      slurm-wlm) switch_off "$package" slurmctld.service slurmd.service ;;
    esac
  done
}

# How many compilers the free memory holds, at 1.25 GiB each.
memory_jobs() {
  local bytes limit
  bytes=$(($(awk '/^MemAvailable:/ {print $2}' /proc/meminfo) * 1024))
  limit=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || true)
  if [[ $limit =~ ^[0-9]+$ ]] && ((limit < bytes)); then bytes=$limit; fi
  echo $((bytes / (1280 << 20)))
}

# The smaller of two numbers of jobs, and at least one.
fewer_jobs() { echo $(($1 < 1 || $2 < 1 ? 1 : $1 < $2 ? $1 : $2)); }

job_count() { echo $((10#${TIDEPOOL_JOBS:-$(fewer_jobs "$(nproc)" "$(memory_jobs)")})); }

# configure FOLDER [CMAKE_OPTION...]
configure() {
  cmake -S . -B "$1" -G Ninja --log-level=WARNING "${@:2}" >/dev/null
}

# build FOLDER [CMAKE_OPTION...]
build() {
  say "Building in $1"
  configure "$@"
  ninja -C "$1" -j "$(job_count)" >&2
}

# The product alone, unless the folder is already set up for tests too.
build_product() {
  install_packages build
  if [ -f "$BUILD/CMakeCache.txt" ]; then build "$BUILD"; else build "$BUILD" -DTIDEPOOL_TESTS=OFF; fi
}

# run_ctest COMMAND...: leaves out CTest's lines about each test that starts or passes.
run_ctest() {
  "$@" -j "$(job_count)" --output-on-failure --no-tests=error | sed -uE '/^ +Start +[0-9]+: | Passed +[0-9.]+ sec$/d'
}
