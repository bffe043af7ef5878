/** Interfaces for the event loop, clock, network, files and key-value store. */
@NullMarked
package io.tierflow.runtime;

import org.jspecify.annotations.NullMarked;
