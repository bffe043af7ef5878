/** The contract between an engine and the partition that hosts it. */
@NullMarked
package io.tierflow.engine.api;

import org.jspecify.annotations.NullMarked;
