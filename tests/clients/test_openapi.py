"""The OpenAPI document that gateways serve agrees with their routes, requests and responses."""

import json
from dataclasses import replace
from urllib.parse import urlencode

import jsonschema
import openapi_spec_validator
import pytest
import yaml

from harness.cluster import start_cluster, wait_until
from harness.gateway import list_gateway_clients
from harness.registered_filters import EXAMPLE_SOURCES, compile_filter

# These take protobuf messages and shards; the ingest tests cover their success through the CLI.
INGEST_OPERATIONS = (
    "beginIngest",
    "renewIngest",
    "listDurableSegments",
    "synthesizeShards",
    "commitIngest",
    "reportIngestPart",
    "commitEmptyIngest",
    "compareSteps",
    "uploadShard",
    "uploadShards",
    "abortIngests",
)


def load_document(gateway):
    return yaml.safe_load(replace(gateway, token="").send_request("GET", "/openapi.yaml").read())


def list_operations(document):
    """Returns the operations by id, each with its `method`, `path` and all `parameters`."""
    return {
        operation["operationId"]: operation
        | {
            "method": method.upper(),
            "path": path,
            "parameters": item.get("parameters", []) + operation.get("parameters", []),
        }
        for path, item in document["paths"].items()
        for method, operation in item.items()
        if method != "parameters"
    }


def make_strict(value, document):
    """Resolves references, and forbids the members that an object's schema does not list."""
    if isinstance(value, list):
        return [make_strict(item, document) for item in value]
    if not isinstance(value, dict):
        return value
    if "$ref" in value:
        section, name = value["$ref"].split("/")[2:]
        return make_strict(document["components"][section][name], document)
    defaults = {"additionalProperties": False} if "properties" in value else {}
    return defaults | {key: make_strict(item, document) for key, item in value.items()}


class ValidatingClient:
    def __init__(self, gateway):
        self.gateway = gateway
        document = load_document(gateway)
        self.operations = list_operations(make_strict(document, document))
        self.successful_operations = set()

    def call_operation(self, operation_id, body=None, is_failure=False, **arguments):
        """Validates the request and the response, and returns the latter."""
        operation = self.operations[operation_id]
        query = {}
        for parameter in operation["parameters"]:
            if (name := parameter["name"]) in arguments:
                jsonschema.validate(arguments[name], parameter["schema"])
                query |= {name: arguments[name]} if parameter["in"] == "query" else {}
        if isinstance(body, dict):
            jsonschema.validate(
                body, operation["requestBody"]["content"]["application/json"]["schema"]
            )
        target = f"{operation['path'].format(**arguments)}?{urlencode(query)}"
        has_token = any(item["name"] == "Nearcut-Write-Token" for item in operation["parameters"])
        headers = self.gateway.fetch_write_headers() if has_token else {}

        response = self.gateway.send_request(operation["method"], target, body, headers)

        payload = response.read()
        assert (response.status >= 400) == is_failure, (operation_id, payload)
        declared = operation["responses"]["default" if is_failure else str(response.status)]
        self.successful_operations |= set() if is_failure else {operation_id}
        if response.status == 204:
            return None
        if schema := declared["content"][response.headers.get_content_type()].get("schema"):
            payload = json.loads(payload)
            jsonschema.validate(payload, schema)
        return payload


def call_query_operations(call_operation):
    query = {
        "dataset": "sst",
        "variables": ["sst"],
        "box": {"time": 2020, "lat": [-30, 30], "lon": [100, -80]},
        "filters": [{"name": "reduce_time", "statistics": ["mean"], "placement": "compute"}],
        "dtype": "float64",
    }
    call_operation("explainQuery", query)
    call_operation("runQuery", {"query": query, "job_id": "first", "cursor": None})
    for format_name in ("netcdf", "csv", "png"):
        call_operation("runQuery", query, format=format_name)
    call_operation(
        "runQuery", {"query": {"dataset": "absent"}, "job_id": "failed"}, is_failure=True
    )
    assert len(call_operation("listJobs", finished=3)["jobs"]) == 3
    assert call_operation("getJob", job_id="first")["statistics"]["stages"]
    assert call_operation("getJobProfile", job_id="first")["roles"]
    assert call_operation("completeJob", job_id="first") == {}
    assert call_operation("cancelJob", job_id="failed")["error"]
    job_id = call_operation("submitJob", {"query": query, "request_id": "first"})["job_id"]
    wait_until(lambda: call_operation("getJobStatus", job_id=job_id)["result"], "the job completes")
    assert call_operation("getJob", job_id=job_id)["statistics"]["stages"]
    # A list omits the finished detached jobs while etcd is slow.
    job_list = wait_until(
        lambda: (response := call_operation("listJobs"))["has_history"] and response,
        "the list has its history",
    )
    assert job_id in [job["job_id"] for job in job_list["jobs"]]


def call_dataset_operations(call_operation):
    assert call_operation("listDatasets")
    assert call_operation("searchDatasets", text="sst", first_date="2020", lat="0,9")["datasets"]
    dataset = call_operation("getDataset", dataset="sst", version=1, coordinates=True)
    assert dataset["axes"]["lat"]["values"]
    call_operation("locateSegment", dataset="sst", segment_id=0)
    call_operation("showSourceProfile", dataset="sst")
    for operation_id in ("startRewrite", "getRewrite", "stopRewrite"):
        call_operation(operation_id, dataset="sst")
    call_operation("getDatasetMetadata", dataset="sst")
    for suffix in ("dds", "das", "dods"):
        call_operation("readOpendap", resource=f"sst.{suffix}")
    call_operation("readOpendapVersion", version=1, resource="sst.dds")
    call_operation("readOpendapVersion", version=2, resource="sst.dds", is_failure=True)
    for key in (".zmetadata", "sst/0.0.0"):
        call_operation("readZarrKey", dataset="sst@1", key=key)
    call_operation("readZarrKey", dataset="sst@2", key="sst/0.0.0", is_failure=True)
    call_operation("getMapAxes", dataset="sst")
    selection = {"dataset": "sst@1", "variable": "sst", "time": "latest", "scale": "log"}
    call_operation("getLegend", **selection)
    call_operation("getTile", **selection, z=0, x=0, file="0.png", range="270,300")
    call_operation("restrictDataset", {"allowed_users": ["ada"]}, dataset="sst")
    for role in ("Ingest", "Register", "Admin", "Any"):
        assert call_operation(f"get{role}WriteToken")
    call_operation("transferDataset", {"owner": "root"}, dataset="sst")
    call_operation("setReplicaCount", {"replica_count": 2}, dataset="sst")
    call_operation("deleteDataset", dataset="sst")
    assert call_operation("restoreVersion", {"version": 1}, dataset="sst")["version"] == 2
    assert call_operation("tagVersion", {}, dataset="sst", tag="paper")["version"] == 2
    assert call_operation("getDataset", dataset="sst", version="paper")["tags"] == {"paper": 2}
    call_operation("removeTag", dataset="sst", tag="paper")
    assert len(call_operation("listVersions", dataset="sst")["versions"]) == 2
    wait_until(
        lambda: call_operation("removeSteps", {"time": "2020-01-02"}, dataset="sst").get(
            "is_changed"
        ),
        "the removal is committed",
    )
    assert call_operation("deleteDataset", dataset="sst", purge=True)["is_purged"]


def call_saved_dataset_operations(call_operation, cluster):
    cluster.run("user", "add", "ben", "--max-stored-bytes", "1TiB")
    cluster.run("query", "--dataset", "sst", "--time-mean", "--save-as", "mean", "--expires", "1d")
    assert call_operation("getDataset", dataset="mean")["provenance"]
    for operation_id in ("grantAccess", "revokeAccess"):
        call_operation(operation_id, {"users": ["ben"]}, dataset="mean")
    assert not call_operation("refreshDataset", {}, dataset="mean")["is_changed"]
    for group in ("user", "dataset"):
        assert call_operation("getUsage", by=group, time="2020:")["usage"]


def call_filter_operations(call_operation, cluster):
    library = compile_filter(EXAMPLE_SOURCES["warm_spell"], cluster.directory / "warm_spell.so")
    call_operation("registerFilter", library.read_bytes(), file=library.name)
    assert call_operation("listFilters")["filters"]
    call_operation("getFilter", filter="warm_spell")


def call_user_operations(call_operation):
    limits = {"max_running_queries": 1, "max_queued_queries": 0, "max_requests_per_second": 5}
    call_operation(
        "addUser", {"token_sha256": "0" * 64, "roles": ["register"]} | limits, user="ada"
    )
    call_operation("updateUser", {"token_sha256": "", "max_queued_queries": "default"}, user="ada")
    assert call_operation("listUsers")["users"]
    call_operation("deleteUser", user="ada")


def call_cluster_operations(call_operation, cluster):
    for operation_id in ("getNode", "listRoutes", "checkHealth", "checkReadiness", "getMetrics"):
        call_operation(operation_id)
    call_operation("getReplication")
    for operation_id in ("startDraining", "stopDraining"):
        call_operation(operation_id, node=cluster.get_nodes("storage")[0]["id"])
    call_operation("startMaintenance", {"duration_seconds": 60}, node="storage-0")
    call_operation("stopMaintenance", node="storage-0")
    compute_node = cluster.get_nodes("compute")[1]
    cluster.kill_node(compute_node)
    assert not call_operation("getCluster")["is_healthy"]
    call_operation("removeNode", node=compute_node["id"])


def test_document_is_valid_openapi(cluster):
    openapi_spec_validator.validate(load_document(list_gateway_clients(cluster)[0]))


def test_document_lists_exactly_the_routes_and_roles_of_the_nodes(cluster):
    gateway = list_gateway_clients(cluster)[0]
    operations = list_operations(load_document(gateway)).values()

    routes = {
        (route["method"], route["path"].replace("...", ""), route["role"])
        for node in cluster.get_nodes("storage", "compute")
        for route in replace(gateway, url=node["http_url"]).request_json("GET", "/v1/routes")[
            "routes"
        ]
    }

    assert routes == {(item["method"], item["path"], item.get("x-role")) for item in operations}
    assert all((item.get("security") == []) != ("x-role" in item) for item in operations)


def test_requests_and_responses_of_every_operation_match_their_schemas():
    with start_cluster() as cluster:
        cluster.run("generate", "sst", "--days", 2, "--resolution", 10)
        client = ValidatingClient(list_gateway_clients(cluster)[0])

        call_query_operations(client.call_operation)
        call_saved_dataset_operations(client.call_operation, cluster)
        call_dataset_operations(client.call_operation)
        call_filter_operations(client.call_operation, cluster)
        call_user_operations(client.call_operation)
        call_cluster_operations(client.call_operation, cluster)
        client.call_operation("getConsole")
        client.call_operation("getConsoleFile", file="main.js")
        client.call_operation("getOpenapiDocument")

    assert client.successful_operations == client.operations.keys() - set(INGEST_OPERATIONS)


@pytest.mark.parametrize("operation_id", INGEST_OPERATIONS)
def test_ingest_failures_match_the_error_schema(cluster, operation_id):
    client = ValidatingClient(list_gateway_clients(cluster)[0])
    if operation_id.startswith("upload"):
        client.gateway = replace(client.gateway, url=cluster.get_nodes("storage")[0]["http_url"])
    arguments = {
        parameter["name"]: {"string": "absent", "boolean": False}.get(
            parameter["schema"]["type"], 0
        )
        for parameter in client.operations[operation_id]["parameters"]
    }

    error = client.call_operation(operation_id, is_failure=True, **arguments)["error"]

    assert "unknown path" not in error["message"]
