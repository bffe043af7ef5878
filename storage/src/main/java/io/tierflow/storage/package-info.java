/** Write-ahead log and RocksDB state store. */
@NullMarked
package io.tierflow.storage;

import org.jspecify.annotations.NullMarked;
