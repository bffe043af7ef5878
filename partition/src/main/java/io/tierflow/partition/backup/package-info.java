/** A partition leader's share of a backup and of a restore. See journal/backup.md. */
@NullMarked
package io.tierflow.partition.backup;

import org.jspecify.annotations.NullMarked;
