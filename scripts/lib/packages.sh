# shellcheck shell=bash
# The Debian packages that the project needs, and how to install those that are missing.
# shellcheck disable=SC2034 # The lists are used by the scripts that source this file.

build_packages=(
  g++ cmake ninja-build mold pkg-config protobuf-compiler clang-19 libbpf-dev
  libabsl-dev libboost1.81-dev libcli11-dev libcsv-dev libfmt-dev libprotobuf-dev libsodium-dev libspdlog-dev
  libsqlite3-dev libsqlitecpp-dev libssl-dev libxxhash-dev libzstd-dev nlohmann-json3-dev prometheus-cpp-dev
  libbenchmark-dev libgmock-dev libgtest-dev librapidcheck-dev libvalijson-dev
)
test_packages=(ansible-core bird2 chromium curl ethtool frr iperf3 iproute2 iputils-ping libdpdk-dev nftables openssl procps prometheus python3)
# Before release 22, clang-tidy spends most of its time on the system's headers.
lint_packages=(clang-format-19 clang-tidy-22 cmark-gfm flake8 git shellcheck)

# This release and no other: src/protocol/consensus/CMakeLists.txt says why.
libraft_version=0.22.1

as_root() {
  if [[ $EUID -eq 0 ]]; then "$@"; else sudo "$@"; fi
}

installed_version() {
  dpkg-query --show --showformat '${db:Status-Status} ${Version}\n' "$1" 2>/dev/null | sed -n 's/^installed //p'
}

refresh_package_lists() {
  # An unreachable third-party source fails the refresh, but need not fail the installation.
  as_root apt-get update -qq || echo "Some package lists could not be refreshed; trying with the rest." >&2
}

apt_install() {
  as_root env DEBIAN_FRONTEND=noninteractive \
    apt-get install -y -qq --no-install-recommends -o DPkg::Lock::Timeout=300 "$@"
}

install_missing() {
  local missing=() package
  for package in "$@"; do
    [[ -n $(installed_version "$package") ]] || missing+=("$package")
  done
  [[ ${#missing[@]} -gt 0 ]] || return 0
  echo "Installing ${missing[*]}" >&2
  refresh_package_lists
  apt_install "${missing[@]}"
}

debian_mirror_of() {
  # shellcheck disable=SC2016 # The format is apt's, not the shell's.
  apt-get indextargets --format '$(REPO_URI)' 'Label: '"$1" "Codename: $2" | sed -n 1p
}

has_libraft() {
  local version
  version=$(installed_version libraft-dev)
  [[ ${version%-*} == "$libraft_version" ]]
}

# Debian 12 has a recent libraft only in its backports, which come from the mirror that the machine already uses.
install_libraft() {
  ! has_libraft || return 0
  if dpkg --compare-versions "$(installed_version libraft-dev)" ge "$libraft_version"; then
    echo "libraft-dev $(installed_version libraft-dev) is too new. Install libraft $libraft_version." >&2
    return 1
  fi
  refresh_package_lists
  local codename mirror
  codename=$(sed -n 's/^VERSION_CODENAME=//p' /etc/os-release)
  if [[ -z $(debian_mirror_of 'Debian Backports' "$codename-backports") ]]; then
    mirror=$(debian_mirror_of Debian "$codename")
    if [[ -z $mirror ]]; then
      echo "apt has no Debian mirror. Install libraft $libraft_version yourself." >&2
      return 1
    fi
    echo "Adding $codename-backports to /etc/apt/sources.list.d for libraft $libraft_version" >&2
    echo "deb $mirror $codename-backports main" |
      as_root tee /etc/apt/sources.list.d/tidegate-backports.list >/dev/null
    refresh_package_lists
  fi
  apt_install --target-release "$codename-backports" "libraft-dev=$libraft_version-*"
}
