/** The RocksDB key-value stores of a node. */
@NullMarked
package io.tierflow.storage.state;

import org.jspecify.annotations.NullMarked;
