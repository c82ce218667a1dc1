"""A small generated dataset, for tests that compare it before and after a catalog fault."""

from harness.replicas import count_replicas

QUERY = {"dataset": "sst", "variables": ["sst"], "filters": []}


def generate_dataset(cluster, *options):
    cluster.run("generate", "sst", "--days", 3, "--resolution", 5, *options)
    return cluster.query(QUERY), count_replicas(cluster.get_nodes("storage"))
