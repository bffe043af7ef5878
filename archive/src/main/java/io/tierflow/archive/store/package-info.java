/** Named objects in a directory or in an S3 bucket. */
@NullMarked
package io.tierflow.archive.store;

import org.jspecify.annotations.NullMarked;
