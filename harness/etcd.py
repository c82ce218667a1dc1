"""Calls the JSON gateway of a cluster's etcd members."""

import base64
import contextlib
import http.client
import json
import ssl
from pathlib import Path
from urllib.parse import urlsplit

from harness.cluster import JsonObject


def call_etcd_member(member: JsonObject, method: str, **request: object) -> JsonObject:
    """Returns the response, which has the key "error" after a failure."""
    directory = Path(member["config_path"]).parent
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "node.pem", directory / "node.key")
    connection = http.client.HTTPSConnection(urlsplit(member["http_url"]).netloc, context=context)
    with contextlib.closing(connection):
        body = json.dumps(request, default=lambda data: base64.b64encode(data).decode())
        connection.request("POST", f"/v3/{method}", body)
        return json.load(connection.getresponse())
