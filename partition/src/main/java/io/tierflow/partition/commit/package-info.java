/** The uncommitted overlay, and the release of effects at commit. */
@NullMarked
package io.tierflow.partition.commit;

import org.jspecify.annotations.NullMarked;
