#!/usr/bin/env bash
# Writes the Debian package, the relocatable archive and the wheel of binary $1 to directory $2.
set -euo pipefail
binary="$(realpath "$1")"
mkdir -p "$2"
output_directory="$(realpath "$2")"
repository="$(realpath "$(dirname "$0")/..")"
version="$("$binary" --version | grep -oP '[0-9]+\.[0-9.]+')"
# The binary loads these libraries on demand, so ldd and dpkg-shlibdeps do not find them.
mapfile -t loaded_libraries < <(grep -aoP 'lib(netcdf|proj|tiff)\.so\.[0-9]+' "$binary" | sort -u |
  sed "s|^|$(pkg-config --variable libdir netcdf)/|")
static_hdf5_library="$(pkg-config --libs-only-L hdf5 | grep -oP '(?<=^-L)\S+')/libhdf5.a"
staging_directory="$(mktemp -d)"
trap 'rm -rf "$staging_directory"' EXIT
cd "$staging_directory"
umask 022

# Prints the Debian package that owns file $1.
find_owning_package() {
  local path
  path="$(realpath "$1")"
  dpkg-query --search "*${path#/usr}" | cut -d : -f 1
}

# Installs the header, manual, changelog, examples and shell completion under prefix $1.
install_shared_files() {
  mkdir -p "$1"/share/{doc/nearcut,bash-completion/completions}
  cp -r "$repository/include" "$1"
  cp -r "$repository"/{README.md,CHANGELOG.md,LICENSE,docs,examples} "$1/share/doc/nearcut"
  cp "/usr/share/doc/$(find_owning_package "$static_hdf5_library")/copyright" "$1/share/doc/nearcut/LICENSE.hdf5"
  cp /usr/share/doc/libjs-leaflet/copyright "$1/share/doc/nearcut/LICENSE.leaflet"
  "$binary" completion bash >"$1/share/bash-completion/completions/nearcut"
}

build_debian_package() {
  install -D --strip -t package/usr/bin "$binary" "$binary-filter-host"
  install_shared_files package/usr
  mkdir debian package/DEBIAN
  touch debian/control
  local dependencies library
  dependencies="$(dpkg-shlibdeps -O package/usr/bin/* | cut -d = -f 2-)"
  for library in "${loaded_libraries[@]}"; do
    dependencies+=", $(find_owning_package "$library")"
  done
  cat >package/DEBIAN/control <<EOF
Package: nearcut
Version: $version
Architecture: $(dpkg --print-architecture)
Maintainer: nearcut maintainers
Depends: $dependencies
Recommends: etcd-server
Section: science
Priority: optional
Description: subset and reduce gridded archives next to their disks
 The nodes and the command-line client of a nearcut cluster.
EOF
  install -D -m 644 /dev/stdin package/usr/lib/sysusers.d/nearcut.conf \
    <<<'u nearcut - "nearcut cluster node" /var/lib/nearcut'
  install /dev/stdin package/DEBIAN/postinst <<'EOF'
#!/bin/sh -e
if command -v systemd-sysusers >/dev/null; then
  systemd-sysusers nearcut.conf
fi
EOF
  dpkg-deb --root-owner-group -Zgzip --build package "$output_directory"
}

# Copies the licence of the Debian package that owns file $1 into the archive at prefix $2.
install_license() {
  local package
  package="$(find_owning_package "$1")"
  install -D -m 644 "/usr/share/doc/$package/copyright" "$2/share/doc/$package/copyright"
}

build_archive() {
  local prefix="nearcut-$version" library
  install -D --strip -t "$prefix/libexec" "$binary" "$binary-filter-host"
  install /usr/bin/etcd "$prefix/libexec"
  install_license /usr/bin/etcd "$prefix"
  install -D "$repository/packaging/launcher.sh" "$prefix/bin/nearcut"
  install_shared_files "$prefix"
  cp -r /usr/share/xml/udunits "$prefix/share"
  install -D -m 644 -t "$prefix/share/proj" /usr/share/proj/proj.db
  install_license /usr/share/proj/proj.db "$prefix"
  # The C library must match the host's loader, so it is not bundled.
  for library in "${loaded_libraries[@]}" $(ldd "$binary"{,-filter-host} "${loaded_libraries[@]}" | awk '$3 && $1 !~ /^lib(c|m|resolv)\.so/ {print $3}' | sort -u); do
    install -D -m 644 -t "$prefix/lib" "$library"
    install_license "$library" "$prefix"
  done
  # Unlike RUNPATH, RPATH also applies to the libraries' own dependencies.
  patchelf --force-rpath --set-rpath '$ORIGIN/../lib' "$prefix"/libexec/nearcut{,-filter-host}
  tar --owner 0 --group 0 -czf "$output_directory/$prefix-linux-$(uname -m).tar.gz" "$prefix"
}

build_debian_package
build_archive
python -m pip wheel --quiet --no-deps --no-build-isolation --wheel-dir "$output_directory" "$repository/python"
chmod 644 "$output_directory"/*.whl
