#!/usr/bin/env bash
# Runs real S3 clients against nine-node clusters. Needs Go and micromamba. Arguments are passed to pytest.
# TYTO_CLIENT_SCHEMES defaults to "http https". TYTO_TEST_BINARY replaces the build of the working tree.
set -euo pipefail

cd "$(dirname "$0")"
environments=$(./install.sh)
argument_count=$#
exit_code=0

run_pytest() {
  local status=0
  "$environments/$1/bin/python" -m pytest -q "${@:2}" || status=$?
  # Status 5 means that the arguments select no test in this environment.
  ((status == 0 || (status == 5 && argument_count > 0))) || exit_code=1
}

[[ -n ${TYTO_TEST_BINARY:-} ]] || make -C ../.. build

for scheme in ${TYTO_CLIENT_SCHEMES:-http https}; do
  ignored=(--ignore test_iceberg.py --ignore test_crt.py)
  # It takes over a minute, and nothing in it depends on the scheme.
  [[ $scheme == http ]] || ignored+=(--ignore test_opentofu.py)
  run_pytest clients --scheme "$scheme" "${ignored[@]}" "$@"
  # At exit, pyarrow waits for every thread of the AWS runtime in its process, and awscrt never ends its own.
  run_pytest clients --scheme "$scheme" test_crt.py "$@"
  run_pytest iceberg --scheme "$scheme" test_iceberg.py "$@"
done
exit "$exit_code"
