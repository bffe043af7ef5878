/** The stored format of backups. No node uses it yet; see journal/archive.md. */
@NullMarked
package io.tierflow.archive;

import org.jspecify.annotations.NullMarked;
