/** The records of a slot as mutable objects that live for one transaction, and their layout. */
@NullMarked
package io.tierflow.engine.state;

import org.jspecify.annotations.NullMarked;
