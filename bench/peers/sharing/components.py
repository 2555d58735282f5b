"""Nets the links of all jobs in one query; SciPy labels them."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components

from bench.peers import sql
from bench.peers.sharing.engine import (
    SharedEngine,
)
from bench.peers.staging import Dataset
from bench.values import Document


def run_components(engine: SharedEngine, dataset: Dataset, jobs: list[Document]) -> list[Document]:
    """Run components jobs with the same `columns`. Filters are evaluated once per distinct record."""
    source, destination = jobs[0].get("columns") or list(dataset.encodings)[:2]
    if dataset.encodings[source] != dataset.encodings[destination]:
        raise ValueError(f"columns {source} and {destination} have different staged encodings")
    sums = [f"(sum(net_count) filter (where {sql.translate_where(dataset, job.get('where'))}))::bigint" for job in jobs]
    links = engine.run_query(
        f"select least({source}, {destination}), greatest({source}, {destination}), {', '.join(sums)} from "
        f"(select * exclude (sign), sum(sign)::bigint as net_count from {dataset.name} group by all) group by 1, 2"
    )
    devices = pc.dictionary_encode(pa.concat_arrays([column.combine_chunks() for column in links.columns[:2]]))
    endpoints, vertex_count = devices.indices.to_numpy().reshape(2, -1), len(devices.dictionary)

    def count_devices(selected_endpoints: NDArray[np.int32]) -> int:
        is_present = np.zeros(vertex_count, bool)
        is_present[selected_endpoints] = True
        return int(np.count_nonzero(is_present))

    def label_links(column: pa.ChunkedArray) -> Document:
        """`column` has each link's net count, or null if the job selects none of its records."""
        net_counts = column.fill_null(0).to_numpy()
        if (net_counts < 0).any():
            return {"error": "a link has a negative net count"}
        live_endpoints = endpoints.compress((net_counts > 0) & (endpoints[0] != endpoints[1]), axis=1)
        graph = coo_matrix((np.ones(live_endpoints.shape[1]), tuple(live_endpoints)), shape=(vertex_count,) * 2)
        label_count = int(connected_components(graph, directed=False, return_labels=False))
        device_count = count_devices(live_endpoints)
        return {
            "component_count": label_count - (vertex_count - device_count),
            "device_count": device_count,
            "isolated_device_count": count_devices(endpoints.compress(column.is_valid().to_numpy(), axis=1))
            - device_count,
        }

    return engine.map_concurrently(label_links, links.columns[2:])
