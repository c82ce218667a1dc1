"""Many users with their own tokens, in several client processes."""

import contextlib
import dataclasses
import json
import multiprocessing
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import numpy as np

import nearcut
from bench.common import CORE_COUNT
from harness.cluster import Cluster
from nearcut.config import ClientConfig, load_config

CLIENT_PROCESS_COUNT = min(CORE_COUNT, 8)


def add_user(cluster: Cluster, user_name: str) -> ClientConfig:
    token = json.loads(cluster.run("user", "add", user_name).stdout)["token"]
    return dataclasses.replace(load_config(cluster.config_path), token=token)


def add_users(cluster: Cluster, user_count: int, first_index: int = 0) -> list[ClientConfig]:
    names = [f"user{index}" for index in range(first_index, user_count)]
    with ThreadPoolExecutor(4) as executor:
        return list(executor.map(lambda name: add_user(cluster, name), names))


def load_users(cluster: Cluster, user_count: int) -> list[ClientConfig]:
    """Adds those of the users that earlier calls for the cluster have not added."""
    path = cluster.directory / "full-size-tokens.json"
    tokens = json.loads(path.read_text()) if path.exists() else []
    tokens += [user.token for user in add_users(cluster, user_count, first_index=len(tokens))]
    path.touch(0o600)
    path.write_text(json.dumps(tokens))
    root = load_config(cluster.config_path)
    return [dataclasses.replace(root, token=token) for token in tokens[:user_count]]


def connect_user(config: ClientConfig, gateway_index: int | None = None) -> nearcut.Client:
    """With `gateway_index`, modulo the number of gateways, the client uses only that one."""
    endpoints = config.endpoints
    if gateway_index is not None:
        endpoints = (endpoints[gateway_index % len(endpoints)],)
    return nearcut.connect(endpoints=endpoints, token=config.token, ca_file=config.ca_file)


@contextlib.contextmanager
def start_client_processes(
    process_count: int = CLIENT_PROCESS_COUNT,
) -> Iterator[ProcessPoolExecutor]:
    """Returns a pool whose processes have finished their imports."""
    context = multiprocessing.get_context("spawn")
    barrier = context.Barrier(process_count)
    with ProcessPoolExecutor(process_count, context, initializer=barrier.wait) as pool:
        list(pool.map(int, range(process_count)))
        yield pool


def compute_fairness_index(shares: Sequence[float]) -> float:
    """Returns Jain's index: 1 for equal shares, and 1/n if one of n users gets everything."""
    return float(np.mean(shares) ** 2 / np.mean(np.square(shares)))
