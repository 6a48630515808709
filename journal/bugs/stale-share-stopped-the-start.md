# A stale share could keep a replica from starting

A model found this by reading, and another checked it against `src/core/namespace.c` and `src/shared/mount-util.c` of systemd at da19179511e. It has not been run under systemd.

## Cause

The unit had `ReadWritePaths=-/mnt/vault`, which is usually the share's mount point. systemd looks up each listed path before it starts the program, and triggers an automount there. The dash forgives only a path that does not exist, so a stale share fails the start, and a share that hangs holds it.

## Fix

The unit lists `/mnt`. systemd binds that folder with its mounts, and skips them as it makes the rest read-only, so it looks at none of them.
This also makes `/mnt/vault-ceres`, from the help of `outpost move`, writable.

Listing nothing would not do: `ProtectSystem=strict` would make a share that is mounted at the start read-only.

## Test

`TestTheServiceListsTheFolderAboveAVaultsShare` reads the unit, and fails without the fix.

## Cost

Anything under `/mnt` that the user `meridian` may write to is now writable by the replica.
