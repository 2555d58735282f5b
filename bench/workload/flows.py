"""Flow records with Zipf-like hosts, one hot key and retractions."""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from bench.workload import RECORDS_PER_FILE
from bench.workload.counter_random import CounterRandom, Int64Array, mix_bits

DAY_START_MS = 1_767_571_200_000  # 2026-01-05T00:00:00Z
DAY_MS = 86_400_000
EXPORTER_COUNT = 200
ICMP, TCP, UDP, GRE, ESP, ICMPV6 = 1, 6, 17, 47, 50, 58

# (network, prefix length, percentage of hosts). IPv6 networks are the high 64 bits.
IPV4_NETWORKS = [
    (0x0A000000, 8, 30),
    (0x64400000, 10, 16),
    (0xAC100000, 12, 10),
    (0x17000000, 8, 8),
    (0x34000000, 8, 10),
    (0x68000000, 8, 8),
    (0x8E000000, 8, 6),
    (0xB9000000, 8, 7),
    (0xCB000000, 8, 5),
]
IPV6_NETWORKS = [(0x20010DB8 << 32, 32, 40), (0x2600 << 48, 12, 35), (0x2A00 << 48, 12, 25)]

# (protocol, destination port, percentage of flows). Port -1 is a random unprivileged port.
SERVICES = [
    (TCP, 443, 38.0),
    (TCP, 80, 9.0),
    (UDP, 443, 11.0),
    (UDP, 53, 12.0),
    (TCP, 22, 2.0),
    (UDP, 123, 2.0),
    (TCP, 8080, 1.5),
    (TCP, 25, 1.0),
    (TCP, 993, 1.0),
    (TCP, 445, 1.0),
    (TCP, 3389, 0.7),
    (TCP, 3306, 0.7),
    (TCP, 5432, 0.6),
    (TCP, 179, 0.3),
    (UDP, 161, 0.7),
    (UDP, 5060, 0.5),
    (UDP, 4500, 1.0),
    (TCP, -1, 8.0),
    (UDP, -1, 5.5),
    (ICMP, 0, 2.5),
    (GRE, 0, 0.4),
    (ESP, 0, 0.6),
]
TCP_FLAGS = [(0x1B, 45), (0x18, 18), (0x1A, 10), (0x10, 9), (0x02, 9), (0x14, 4), (0x1F, 3), (0x04, 2)]


@dataclass(frozen=True)
class FlowDistribution:
    hot_key_fraction: float = 0.08
    ipv6_fraction: float = 0.25
    records_per_retraction: int = 20
    records_per_host: int = 20
    zipf_offset: int = 2  # Of destination hosts; a larger one gives a flatter distribution.


DISTRIBUTIONS = {"nightly": FlowDistribution(), "holdout": FlowDistribution(0.05, 0.35, 14, 12, 5)}


def compute_addresses(
    random: CounterRandom, hosts: Int64Array, is_ipv6: NDArray[np.bool_], host_count: int
) -> pa.Array:
    """Map host indexes to addresses, clustered in /24 (IPv4) and /48 (IPv6) subnets."""
    # The top-level network ignores the seed, which keeps prefix filter selectivity stable.
    unseeded = CounterRandom(0)
    words = np.zeros((len(hosts), 2), dtype=np.uint64)
    for selection, table, subnet_length, word_bits in (
        (~is_ipv6, IPV4_NETWORKS, 24, 32),
        (is_ipv6, IPV6_NETWORKS, 48, 64),
    ):
        selected_hosts = hosts[selection]
        networks, prefix_lengths = unseeded.draw_row("network", selected_hosts, table, np.uint64).T
        subnets = random.draw_zipf("subnet", selected_hosts, max(host_count // 100, 64), 30)
        subnet_keys = subnets ^ networks.astype(np.int64)
        # Groups of 32 consecutive subnet ranks share all but the last 8 bits of the subnet prefix.
        subnet_bits = random.draw_bits("supernet", subnet_keys >> 5) << np.uint64(8)
        subnet_bits |= random.draw_bits("subnet_bits", subnet_keys) & np.uint64(0xFF)
        subnet_bits &= (np.uint64(1) << (np.uint64(subnet_length) - prefix_lengths)) - np.uint64(1)
        prefixes = networks | (subnet_bits << np.uint64(word_bits - subnet_length))
        host_bits = random.draw_bits("host_bits", selected_hosts)
        if word_bits == 32:
            words[selection, 1] = np.uint64(0xFFFF << 32) | prefixes | (host_bits % np.uint64(254) + np.uint64(1))
        else:
            words[selection, 0] = prefixes | (host_bits & np.uint64(0xFF))
            words[selection, 1] = mix_bits(host_bits)
    return pa.Array.from_buffers(pa.binary(16), len(hosts), [None, pa.py_buffer(words.astype(">u8").tobytes())])


def resolve_retractions(
    random: CounterRandom, indexes: Int64Array, record_count: int, block_size: int
) -> tuple[Int64Array, NDArray[np.int8]]:
    """Return the source index and sign of each record; no record is retracted twice.

    A block's one retraction has one of `block_size - 1` lag classes. Class c targets the c-th other
    record of the block `lags[c]` blocks earlier, so the mapping from retractions to targets is injective.
    """
    class_count = block_size - 1
    lag_day_fractions = np.geomspace(1 / 1440, 1 / 12, class_count)  # 1 minute to 2 hours.
    lags = 1 + (lag_day_fractions * record_count / block_size).astype(np.int64)
    blocks, offsets = np.divmod(indexes, block_size)
    lag_classes = random.draw_integer("lag_class", blocks, class_count)
    target_blocks = blocks - lags[lag_classes]
    is_retraction = offsets == random.draw_integer("retraction_offset", blocks, block_size)
    is_retraction &= target_blocks >= 0
    reserved_offsets = random.draw_integer("retraction_offset", target_blocks, block_size)
    targets = target_blocks * block_size + lag_classes + (lag_classes >= reserved_offsets)
    return np.where(is_retraction, targets, indexes), np.where(is_retraction, -1, 1).astype(np.int8)


def build_flow_table(
    seed: int, record_count: int, file_index: int, distribution: FlowDistribution = DISTRIBUTIONS["nightly"]
) -> pa.Table:
    first_index = file_index * RECORDS_PER_FILE
    positions = np.arange(first_index, min(first_index + RECORDS_PER_FILE, record_count))
    return build_flows(seed, record_count, positions, distribution)


def build_flows(
    seed: int,
    day_record_count: int,
    positions: Int64Array,
    distribution: FlowDistribution = DISTRIBUTIONS["nightly"],
    host_day_count: int = 1,
) -> pa.Table:
    """Return the records at `positions` of the arrival order. The number of hosts suits `host_day_count` days."""
    random = CounterRandom(seed)
    indexes, signs = resolve_retractions(random, positions, day_record_count, distribution.records_per_retraction)

    # The record rate peaks at 12:00 and is lowest at 00:00. Export delay is up to 30 seconds.
    days, day_indexes = np.divmod(indexes, day_record_count)
    progress = day_indexes / day_record_count
    day_fractions = progress + 0.35 * np.sin(2 * np.pi * progress) / (2 * np.pi)
    start_times = DAY_START_MS + days * DAY_MS + (day_fractions * (DAY_MS - 30_000)).astype(np.int64)
    start_times += random.draw_integer("export_delay", indexes, 30_000)

    is_hot_key = random.draw_uniform("hot_key", indexes) < distribution.hot_key_fraction
    ipv6_fraction = distribution.ipv6_fraction / (1 - distribution.hot_key_fraction)  # The hot key is IPv4.
    is_ipv6 = (random.draw_uniform("ipv6", indexes) < ipv6_fraction) & ~is_hot_key
    host_count = max(host_day_count * day_record_count // distribution.records_per_host, 1000)
    src_hosts = np.where(
        is_hot_key, 2 * host_count, random.draw_zipf("src_host", indexes, host_count, 4 * distribution.zipf_offset)
    )
    dst_hosts = host_count + np.where(
        is_hot_key, 5, random.draw_zipf("dst_host", indexes, host_count, distribution.zipf_offset)
    )

    protocols, dst_ports = random.draw_row("service", indexes, SERVICES, np.int64).T
    dst_ports = np.where(dst_ports < 0, 1024 + random.draw_integer("dst_port", indexes, 64_512), dst_ports)
    src_ports = np.where(dst_ports == 0, 0, 32_768 + random.draw_integer("src_port", indexes, 28_232))
    protocols = np.where(is_ipv6 & (protocols == ICMP), ICMPV6, protocols)
    protocols[is_hot_key], src_ports[is_hot_key], dst_ports[is_hot_key] = UDP, 49_152, 4789
    tcp_flags = np.where(protocols == TCP, random.draw_row("tcp_flags", indexes, TCP_FLAGS, np.int64)[:, 0], 0)

    # Packet counts are Pareto with shape 1.1. Long flows have a larger mean packet size.
    is_single_exchange = np.isin(dst_ports, (53, 123, 161)) | np.isin(tcp_flags, (0x02, 0x04))
    pareto_values = random.draw_uniform("packets", indexes) ** (-1 / 1.1)
    packets = np.where(is_single_exchange, pareto_values**0.3, 6 * pareto_values - 5)
    packets = np.minimum(packets, 20_000_000).astype(np.int64)
    packet_sizes = 40 + 1460 * random.draw_uniform("packet_size", indexes) ** (6 / np.log2(2 * packets))
    packet_sizes = np.where(is_single_exchange, 40 + packet_sizes / 8, packet_sizes)
    packet_intervals_ms = 2000 ** random.draw_uniform("packet_interval", indexes)
    durations = np.minimum((packets - 1) ** 0.7 * packet_intervals_ms, 1_800_000)

    # 70% of a source host's flows are reported by one exporter.
    exporters = 1 + np.where(
        (random.draw_uniform("exporter_affinity", indexes) < 0.7) & ~is_hot_key,
        CounterRandom(0).draw_zipf("host_exporter", src_hosts, EXPORTER_COUNT, 20),
        random.draw_zipf("exporter", indexes, EXPORTER_COUNT, 20),
    )
    return pa.table(
        {
            "start_time": pa.array(start_times, pa.timestamp("ms", "UTC")),
            "duration_ms": durations.astype(np.uint32),
            "src_addr": compute_addresses(random, src_hosts, is_ipv6, host_count),
            "dst_addr": compute_addresses(random, dst_hosts, is_ipv6, host_count),
            "src_port": src_ports.astype(np.uint16),
            "dst_port": dst_ports.astype(np.uint16),
            "protocol": protocols.astype(np.uint8),
            "tcp_flags": tcp_flags.astype(np.uint8),
            "packets": packets.astype(np.uint64),
            "bytes": (packets * packet_sizes).astype(np.uint64),
            "exporter_id": exporters.astype(np.uint32),
            "sign": signs,
        }
    )
