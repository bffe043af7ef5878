/** Tests of events, exports and the searches of the index, on real nodes. */
@NullMarked
package io.tierflow.integration.history;

import org.jspecify.annotations.NullMarked;
