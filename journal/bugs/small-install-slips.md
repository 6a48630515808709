# Three slips in installing and copying

**Found by** a model that tested the operator's tools, as leads with no script.

| What failed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| A backup with macOS's `._*.log` files was called damaged | The log took every name that ends in `.log` for a segment | It passes over hidden files. The other stores go by their lists | `raftlog.TestAHiddenFileIsNoPartOfTheLog` |
| `init` took an API address such as `[fe80::5%lo]:7400`, and no command could then call it | Neither a URL nor a certificate can name the zone as it is written | It is refused | `network.TestAnAPIAddressHasNoZone` |
| Under the systemd unit, a `data/` that links to another disk is read-only | `ProtectSystem=strict` follows only links that are listed | The unit lists it | `TestTheServiceMayWriteToDataThatIsALink`, in cmd/meridian |

The last was read from systemd.exec(5), and never run: the tests have no systemd. Its test only reads the unit.

**Cost.** None.
