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
mkdir -p config credentials data
[[ -L export ]] || mkdir -p export
chown root:tercet . data cluster.json config config/*
chmod u=rwX,g=rX,o= . data cluster.json config config/*
# Running processes delete files meanwhile, so a missing file is no error.
chown_errors=$(realpath -mz credentials data/* | LC_ALL=C xargs -0 chown -R tercet: export 2>&1 |
  grep -v 'No such file or directory$' || true)
# A failed or missing disk sets the exit status, but must not keep the host's other processes from starting.
exit_status=0
[[ -z $chown_errors ]] || { echo "$chown_errors" >&2; exit_status=1; }
install -m 644 "$unit_directory"/tercet{@.service,-exporter@.service,-follow@.service,.target} /etc/systemd/system
systemctl daemon-reload

# cluster.json lists every host's processes, and a copy leaves the files of former ones in config/.
process_ids=
while IFS='"' read -r _ field _ value _; do
  case $field in
    host) own_host=$value ;;
    id) process_id=$value ;;
    machine) [[ $value != "$own_host" ]] || process_ids+=$process_id$'\n' ;;
  esac
done <cluster.json
for link in /etc/systemd/system/tercet.target.wants/*.service; do
  unit=${link##*/}
  instance=${unit#*@}
  grep -qxF "${instance%.service}" <<<"$process_ids" || systemctl disable --now "$unit"
done
for process_id in $process_ids; do
  unit=tercet@$process_id.service
  data_directory=data/$process_id
  if [[ $process_id == exporter-* ]]; then
    unit=tercet-exporter@$process_id.service
    # The user cannot create an export root outside the host's directory. An existing one keeps its owner.
    export_root=$(sed -n 's|.*"data_directory": "\(/.*\)",\?$|\1|p' "config/$process_id.json")
    [[ -z $export_root || -e $export_root ]] || install -d -o tercet -g tercet "$export_root" || exit_status=1
    data_directory=${export_root:-export}
  fi
  # RequiresMountsFor does not follow a symbolic link, so the unit would start before the link's disk is mounted.
  data_directory=$(realpath -m "$data_directory")
  mkdir -p "/etc/systemd/system/$unit.d"
  disks=$(sed -n '/"disks": \[$/,/]/s|^ *"\(/.*\)",\?$|\1|p' "config/$process_id.json")
  # A restore or a reinstalled host can leave the files with another user ID. A disk that does not respond is skipped.
  for disk in $disks; do
    timeout -s KILL 5 test -e "$disk/identity" || continue
    [[ $(stat -c %U "$disk/identity") != tercet ]] || continue
    # `identity` comes last, so that an interrupted run is repeated.
    find "$disk/" -mindepth 1 -maxdepth 1 ! -name identity ! -name lost+found -exec chown -hR tercet: {} + &&
      chown -h tercet: "$disk/identity" || exit_status=1
  done
  if [[ -z $disks ]]; then
    printf '[Unit]\nRequiresMountsFor="%s"\n' "${data_directory//%/%%}"
  else
    # The worker starts without any one disk, so it requires no mount, and no step may fail or wait for long.
    printf '[Unit]\nAfter=local-fs.target remote-fs.target\n[Service]\nExecStartPre=\n'
    # If its data directory is a symbolic link, it keeps its mount table in ID.state.
    for disk in $cluster_directory/data/$process_id{,.state} $disks; do
      echo "ExecStartPre=-+/usr/bin/timeout -s KILL 5 /usr/bin/install -d -m 700 -o tercet -g tercet $disk"
      echo "ReadWritePaths=-$disk"
    done
  fi >"/etc/systemd/system/$unit.d/mounts.conf"
  systemctl daemon-reload
  systemctl enable --now "$unit" || exit_status=1
done
systemctl enable --now tercet.target
exit $exit_status
