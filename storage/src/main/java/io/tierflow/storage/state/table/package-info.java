/**
 * Writes RocksDB's block-based table files, and reads single records from them, without RocksDB.
 * Its reads cannot tell whether the page cache has a block, so none could run on an event loop, and
 * its writer evicts each file from that cache. See journal/direct-table-access.md.
 */
@NullMarked
package io.tierflow.storage.state.table;

import org.jspecify.annotations.NullMarked;
