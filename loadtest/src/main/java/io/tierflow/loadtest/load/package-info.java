/** The open-loop load generator. */
@NullMarked
package io.tierflow.loadtest.load;

import org.jspecify.annotations.NullMarked;
