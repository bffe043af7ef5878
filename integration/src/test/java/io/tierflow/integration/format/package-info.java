/** Data directories that earlier releases wrote. */
@NullMarked
package io.tierflow.integration.format;

import org.jspecify.annotations.NullMarked;
