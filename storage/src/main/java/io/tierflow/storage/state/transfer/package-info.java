/** Copies a column family to another node as its table files, without decoding any record. */
@NullMarked
package io.tierflow.storage.state.transfer;

import org.jspecify.annotations.NullMarked;
