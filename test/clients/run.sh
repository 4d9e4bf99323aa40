#!/usr/bin/env bash
# Runs real S3 clients against nine-node clusters, over HTTP and HTTPS, after linting all Python code.
# Needs Go and micromamba. The client environments are installed once, under TYTO_CLIENT_ENVIRONMENTS.
# Arguments are passed to pytest.
set -euo pipefail

cd "$(dirname "$0")"
environments=${TYTO_CLIENT_ENVIRONMENTS:-${XDG_CACHE_HOME:-$HOME/.cache}/tyto/client-environments}

install_environment() {
  local prefix=$environments/$1 specification=environment-$1.yml
  if ! cmp -s "$specification" "$prefix/installed.yml"; then
    rm -rf "$prefix"
    micromamba create --yes --quiet --prefix "$prefix" --file "$specification"
    cp "$specification" "$prefix/installed.yml"
  fi
}

run_pytest() {
  local status=0
  "$environments/$1/bin/python" -m pytest -q "${@:2}" || status=$?
  # Status 5 means that the arguments select no test in this environment.
  [[ $status == 0 || $status == 5 ]]
}

install_environment clients
install_environment iceberg
make -C ../.. build

for directory in . ../../scripts; do
  "$environments/clients/bin/ruff" check --config pyproject.toml "$directory"
  "$environments/clients/bin/ruff" format --check --config pyproject.toml "$directory"
  "$environments/clients/bin/mypy" "$directory"
done

for scheme in http https; do
  run_pytest clients --scheme "$scheme" --ignore test_iceberg.py --ignore test_crt.py "$@"
  # At exit, pyarrow waits for every thread of the AWS runtime in its process, and awscrt never ends its own.
  run_pytest clients --scheme "$scheme" test_crt.py "$@"
  run_pytest iceberg --scheme "$scheme" test_iceberg.py "$@"
done
