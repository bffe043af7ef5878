/** The control leader's share of a backup and of a restore. See journal/backup.md. */
@NullMarked
package io.tierflow.control.backup;

import org.jspecify.annotations.NullMarked;
