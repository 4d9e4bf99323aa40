#!/usr/bin/env bash
# Installs the S3 clients and the Python linters with micromamba, unless they are up to date.
# Prints the directory of the environments, which TYTO_CLIENT_ENVIRONMENTS can set.
set -euo pipefail

cd "$(dirname "$0")"
environments=${TYTO_CLIENT_ENVIRONMENTS:-${XDG_CACHE_HOME:-$HOME/.cache}/tyto/client-environments}

for name in clients iceberg tools opentofu minio; do
  prefix=$environments/$name specification=environment-$name.yml
  if ! cmp -s "$specification" "$prefix/installed.yml"; then
    rm -rf "$prefix"
    micromamba create --yes --quiet --prefix "$prefix" --file "$specification" >&2
    cp "$specification" "$prefix/installed.yml"
  fi
done
echo "$environments"
