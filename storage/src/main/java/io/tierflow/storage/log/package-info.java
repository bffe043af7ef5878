/** The write-ahead log that all groups of a node share. */
@NullMarked
package io.tierflow.storage.log;

import org.jspecify.annotations.NullMarked;
