#!/bin/bash
# Run as root on a host, with the package at /opt/tercet and the host's directory at /var/lib/tercet. Installs the
# systemd units, starts the host's processes and stops those that have left its configuration. Idempotent.
set -euo pipefail
shopt -s nullglob
cluster_directory=/var/lib/tercet
unit_directory=$(dirname "$(realpath "$0")")
[[ -f $cluster_directory/cluster.json ]] || { echo "$cluster_directory/cluster.json is missing" >&2; exit 2; }

id tercet &>/dev/null || useradd --system --home-dir $cluster_directory --shell /usr/sbin/nologin tercet
# Root keeps the configuration and the parents of the data directories, because the units follow links there as root.
cd $cluster_directory
mkdir -p data export
chown root:tercet . data cluster.json config config/*
chmod u=rwX,g=rX,o= . data cluster.json config config/*
chown -R tercet: credentials export data/*
install -m 644 "$unit_directory"/tercet{@.service,-exporter@.service,.target} /etc/systemd/system
systemctl daemon-reload

for link in /etc/systemd/system/tercet.target.wants/*.service; do
  unit=${link##*/}
  instance=${unit#*@}
  grep -qF "\"id\": \"${instance%.service}\"" $cluster_directory/cluster.json || systemctl disable --now "$unit"
done
for config in "$cluster_directory"/config/*.json; do
  process_id=$(basename "$config" .json)
  grep -qF "\"id\": \"$process_id\"" $cluster_directory/cluster.json || continue
  template=tercet
  if [[ $process_id == exporter-* ]]; then
    template=tercet-exporter
    # The user cannot create an export root outside the host's directory. An existing one keeps its owner.
    export_root=$(sed -n 's|.*"data_directory": "\(/.*\)",\?$|\1|p' "$config")
    [[ -z $export_root || -e $export_root ]] || install -d -o tercet -g tercet "$export_root"
  else
    # RequiresMountsFor does not follow a symbolic link, so the unit would start before the link's disk is mounted.
    drop_in_directory=/etc/systemd/system/tercet@$process_id.service.d
    data_directory=$(realpath -m "data/$process_id")
    mkdir -p "$drop_in_directory"
    printf '[Unit]\nRequiresMountsFor="%s"\n' "${data_directory//%/%%}" >"$drop_in_directory/mounts.conf"
    systemctl daemon-reload
  fi
  systemctl enable --now "$template@$process_id.service"
done
systemctl enable --now tercet.target
