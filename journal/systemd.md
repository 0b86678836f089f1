# The systemd units

## Problem

`provision` wrote a unit for each role, but none had been started under systemd. The tests start the same commands
as plain processes, as the user who owns the installation.

## The trial

A Debian 12 guest (systemd 252, Python 3.11.2) under QEMU 7.2 with software emulation, two CPUs and no network
interface. The wheel went into `/opt/fallowmere`, and the steps were those of docs/operations.md. Three coordinators,
an aggregator and three banks ran as services, each server on its own loopback address. The second and third unit of a
role were copies with other directory names. A round took about 20 s and a first start 100 s or more, so the trial
says nothing about speed.

| With the first units | Change |
| --- | --- |
| A bank without `data_directory`, or without permission to read its tables, was restarted forever. | A node exits with 2 on invalid input or a permission error, and the unit has `RestartPreventExitStatus=2`. |
| After `Starting ...` a server wrote nothing to the journal, not even which replica it was waiting for. | Commits, changes of state and damage are repeated on standard error. |
| `export` as the service user ended in numba's `no locator available`: the cache directory was set only in the unit, and the user had no home. | The user's home is the cache directory, so the service and the commands share it. Without any, the error says what to set. |
| `systemd-analyze security`: 7.8, "exposed". | No capabilities, a system call filter and the `Protect*` directives: 1.6. |
| A port below 1024 needed an edit of the unit, which the empty capability set would have doubled. | The unit gets `CAP_NET_BIND_SERVICE` if its role has such a port. |
| Debian's `etcd-server`, which our error message recommends, starts its own etcd on 127.0.0.1:2379. A coordinator on that address cannot start. | Documented. |
| A bank with unreadable tables looked healthy until it was first selected. | Already fixed by indexing before the first poll (42b12b0). |

With the changed units, one run of 25 rounds with private heads, on Debian's etcd 3.4.23 and with the aggregator on
port 443:

| Event | Result |
| --- | --- |
| `systemd-analyze verify` | No output for any role |
| SIGKILL to the leader after round 3 | Another replica led 6 s later, and the unit was restarted after 5 s. |
| SIGKILL to the aggregator and a bank after round 6 | Both were restarted. While three processes started on the saturated CPUs, the leader changed at least four times. |
| `systemctl reboot` after round 9 | Every unit stopped with status 0 within 7 s. All started at boot and continued with round 10. |
| SIGKILL to QEMU during round 16 | The run continued with round 16. |
| Renewed certificate, installed as documented | `certificate_reloaded`, without a restart |
| End of the run | The clients exited with 0 and stayed stopped. The three commit logs were identical, and so were the banks' `model.bin`. `export` and `explain` worked as the service user. |
| Files | No file of a state directory or of an installed bundle was accessible to another user. |

Further runs with one coordinator checked three more cases. The previous run's state leaves a coordinator and a bank
`failed`, without a restart. conda-forge's etcd 3.4.16 runs from the cache directory. A `predictions_path` outside
the state directory fails at the end of the run, and is written once `ReadWritePaths` allows it.

Not covered: the download of etcd from within the unit, as the guest had no network (it works outside systemd with
another `HOME`); units on separate machines; other distributions.

## Decisions

**What is not restarted.** `StartLimitBurst` would also end a loop, but it cannot tell a wrong file from a port that
is still in use or a disk that is full for an hour, after which a bank must come back unattended. `RestartSteps`
needs systemd 254. The exit status makes the distinction that the local launcher already made.

This turned one error into a hazard. A client exited on `model_mismatch`, so one aggregator with a stale `run.toml`
would have stopped banks at other organizations for good. The client now fails over and retries, as for any refusal.

**What reaches the journal.** All events would be several lines for each request, and any peer could fill the
journal with refusals. A fixed list of events, without immediate repeats, gives one line a round.

## Wrong guesses

- Every client died with SIGSEGV in its first training round, just after the system call filter was added. The filter
  was not the cause: the simulator crashed in a root shell too, inside NumPy, on `vpgatherdd` with `ymm4` as the index.
  That points to the emulator. With `-cpu Westmere`, which has no AVX, nothing crashed.
- `systemctl clean --what=state` looked like the way to empty a state directory, but it refuses a `failed` unit, and
  an old state directory is exactly what makes a unit fail. The docs use `rm`.
