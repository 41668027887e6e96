# shellcheck shell=bash
# Sourced by every script: finds the checkout, and builds in it.

set -euo pipefail
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)
build_dir=${TIDEGATE_BUILD_DIR:-$root/build}

# shellcheck source=scripts/lib/packages.sh
source "$root/scripts/lib/packages.sh"

# One job for each core, as far as memory allows: a compiler can take 1.5 GB. TIDEGATE_JOBS overrides it.
job_count() {
  local cores kibibytes limit quota period
  cores=$(nproc)
  kibibytes=$(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo)
  if read -r limit 2>/dev/null </sys/fs/cgroup/memory.max && [[ $limit != max ]]; then
    kibibytes=$((limit / 1024 < kibibytes ? limit / 1024 : kibibytes))
  fi
  if read -r quota period 2>/dev/null </sys/fs/cgroup/cpu.max && [[ $quota != max ]]; then
    cores=$((quota / period < cores ? quota / period : cores))
  fi
  local jobs=$((kibibytes / 1500000 < cores ? kibibytes / 1500000 : cores))
  echo "${TIDEGATE_JOBS:-$((jobs > 0 ? jobs : 1))}"
}

build_targets() {
  if command -v apt-get >/dev/null; then
    install_missing "${build_packages[@]}"
    install_libraft
  fi
  [[ -f $build_dir/build.ninja ]] || cmake -S "$root" -B "$build_dir" -G Ninja --log-level=WARNING
  cmake --build "$build_dir" --parallel "$(job_count)" --target "$@"
}
