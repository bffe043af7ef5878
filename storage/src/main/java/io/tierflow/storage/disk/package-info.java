/** Files, damage reports and verification, shared by the log and the state store. */
@NullMarked
package io.tierflow.storage.disk;

import org.jspecify.annotations.NullMarked;
