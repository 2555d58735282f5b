#!/bin/bash
# Usage: deploy/package.sh BUILD_DIRECTORY ENV_DIRECTORY OUTPUT_DIRECTORY
# Builds a relocatable archive of the programs, their libraries and etcd. It needs only glibc 2.34 on the target.
set -euo pipefail
build_directory=$(realpath "$1")
env_directory=$(realpath "$2")
output_directory=$(realpath -m "$3")
source_directory=$(dirname "$(dirname "$(realpath "$0")")")
export PATH=$env_directory/bin:$PATH

name=tercet-$("$build_directory/bin/tercet" --version)-linux-$(uname -m)
mkdir -p "$output_directory"
staging_directory=$(mktemp -d "$output_directory/.staging-XXXXXX")
trap 'rm -rf "$staging_directory"' EXIT
root=$staging_directory/$name
mkdir -p "$root"/{bin,lib,systemd}

cp --dereference "$build_directory"/bin/{tercet,tercet-core,tercet-files,tercet-server,etcd} "$root/bin"
cp "$build_directory/lib/libtercet-s3.so" "$root/lib"
# tercet-server loads libssl at run time, so ldd does not list it.
libraries=$(ldd "$build_directory"/bin/tercet-{core,files,server} "$build_directory/lib/libtercet-s3.so" \
  "$env_directory/lib/libssl.so.3" | awk '$2 == "=>" { print $3 }')
while read -r library; do
  case $(realpath "$library") in
    "$env_directory"/* | "$build_directory"/*) cp --dereference --update "$library" "$root/lib" ;;
  esac
done < <(sort --unique <<<"$libraries"; echo "$env_directory/lib/libssl.so.3")
chmod -R u+w "$root"
"$(uname -m)-conda-linux-gnu-strip" --strip-debug "$root"/lib/* "$root"/bin/tercet*
# --force-rpath keeps LD_LIBRARY_PATH from substituting other builds of the libraries.
patchelf --force-rpath --set-rpath '$ORIGIN/../lib' "$root"/bin/tercet* "$root"/lib/*
# OpenSSL loads its configuration and modules from the environment's path, which on the target may belong to any user.
# Nobody can create those files under /proc, so only OPENSSL_CONF names a configuration. Slashes pad the new path.
python - "$env_directory" "$root/lib/libcrypto.so.3" <<'PYTHON'
import os
import sys
from pathlib import Path

prefix, library = os.fsencode(sys.argv[1]), Path(sys.argv[2])
library.write_bytes(library.read_bytes().replace(prefix, b"/proc".ljust(len(prefix), b"/")))
PYTHON

cp "$source_directory"/deploy/{tercet{,-exporter,-follow}@.service,tercet.target,install.sh} "$root/systemd"
for path in README.md CHANGELOG.md LICENSE docs examples; do
  if [[ -e $source_directory/$path ]]; then cp -r "$source_directory/$path" "$root"; fi
done
(cd "$source_directory" && cp --parents python/pyproject.toml python/tercet/{*.py,py.typed} "$root")
python - "$env_directory" "$root" >"$root/THIRD_PARTY.txt" <<'PYTHON'
import json
import sys
from pathlib import Path

environment, root = map(Path, sys.argv[1:])
bundled_paths = {str(path.relative_to(root)) for path in root.glob("*/*")}
for path in sorted(environment.glob("conda-meta/*.json")):
    package = json.loads(path.read_text())
    if bundled_paths.intersection(package["files"]):
        print(f"{package['name']} {package['version']} (conda-forge): {package.get('license')}")
PYTHON

chmod -R a+rX "$root"
tar --create --directory "$staging_directory" --owner=0 --group=0 --sort=name "$name" | gzip -3 >"$staging_directory/archive"
mv "$staging_directory/archive" "$output_directory/$name.tar.gz"
echo "$output_directory/$name.tar.gz"
