# No promise is broken: the time estimate of plan is not validated (K23)

**Recorded by** the planner's author (a model). The manual promises upper bounds for a plan's rounds and memory, which tests check. It calls
the time an estimate that assumes full overlap and no faults, and the brief promises no time. No result depends on it, and a deadline is
enforced by the clock.
