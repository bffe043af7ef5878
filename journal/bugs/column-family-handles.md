# A handle stayed on the heap for each deleted store

**Found by** a model's review of the use of libraries.

**Cause.** RocksDB's Java binding lists every column family handle of a database, and `close` does not remove it from the list.

**Fix.** Every handle is closed through `destroyColumnFamilyHandle`. All of them must be, because that method calls into the native object of each listed handle.

**Cost.** One native call per open store for each deletion.

**Test.** `RocksStateStorageTest.deletedStoresLeaveNoHandle`.
