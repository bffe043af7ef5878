/** The stored format of backups, and the event loops' access to it. See journal/backup.md. */
@NullMarked
package io.tierflow.archive;

import org.jspecify.annotations.NullMarked;
