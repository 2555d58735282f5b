# No promise is broken: records are lost with all their copies (K18)

**Recorded by** the storage author (a model). The brief promises two machines before an acknowledgement. No system keeps a record once
every disk that holds it is destroyed, and Tercet makes a third copy by default. The same holds for the catalog, whose loss takes all etcd
members and all five recorders.

Racks that nobody declared cannot be known. Results, stored output and machine-local exports are derived from the acknowledged records, so
their loss costs a new run. It is visible: a replay without its output exits 1, and `lost_parts` names missing parts.
