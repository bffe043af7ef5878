# A node did not start without HOME or with a noexec temporary directory

## Found by

Independent model testers of storage and of the commands.

## Symptom

`HOME: unbound variable`, and an `UnsatisfiedLinkError`.

## Cause

The launcher expanded `$HOME` under `set -u`. Netty and Zstandard extract their libraries to the temporary directory.

## Fix

`HOME` is optional, and all native libraries are extracted to the data directory.

## Cost

None.

## Test

`NodeStartTest.launcherRunsWithoutAHomeDirectory` and `loadsNativeLibrariesOnlyFromTheDataDirectory`
