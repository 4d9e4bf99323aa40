"""OpenTofu with the AWS provider. Every endpoint of opentofu/main.tf is the cluster's."""

import shutil
import sys
from pathlib import Path

import pytest

from cluster import Endpoint, run_program

ENVIRONMENT = Path(sys.prefix).parent / "opentofu"


# The provider waits for 55 s after it has stored lifecycle rules.
@pytest.mark.timeout(900)
def test_configuration_applies_and_plans_no_change(
    writer: Endpoint, reader: Endpoint, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    shutil.copy(Path(__file__).parent / "opentofu" / "main.tf", tmp_path)
    (tmp_path / "empty.tfrc").touch()
    monkeypatch.setenv("TF_CLI_CONFIG_FILE", str(tmp_path / "empty.tfrc"))
    monkeypatch.setenv("CHECKPOINT_DISABLE", "1")
    monkeypatch.setenv("TF_VAR_bucket", "opentofu")
    monkeypatch.setenv("TF_VAR_tags", '{team = "ads"}')

    def run_tofu(endpoint: Endpoint, *arguments: str) -> str:
        monkeypatch.setenv("TF_VAR_endpoint", endpoint.url)
        return run_program(str(ENVIRONMENT / "bin" / "tofu"), f"-chdir={tmp_path}", *arguments, "-no-color")

    run_tofu(writer, "init", f"-plugin-dir={ENVIRONMENT / 'plugins'}")
    assert "10 added" in run_tofu(writer, "apply", "-auto-approve")
    client = reader.create_client()
    tags = {tag["Key"]: tag["Value"] for tag in client.get_bucket_tagging(Bucket="opentofu")["TagSet"]}
    assert tags == {"team": "ads", "managed_by": "opentofu"}
    run_tofu(reader, "plan", "-detailed-exitcode")
    assert "10 destroyed" in run_tofu(writer, "destroy", "-auto-approve")
    assert client.list_buckets(Prefix="opentofu")["Buckets"] == []
