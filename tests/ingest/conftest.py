import pytest

from harness.testing.archives import Archive


@pytest.fixture
def archive(cluster, dataset_name, tmp_path):
    (tmp_path / "archive").mkdir()
    return Archive(cluster, dataset_name, tmp_path / "archive")
