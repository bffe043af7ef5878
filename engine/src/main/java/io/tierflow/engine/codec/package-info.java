/** The byte layout of storage keys and records. */
@NullMarked
package io.tierflow.engine.codec;

import org.jspecify.annotations.NullMarked;
