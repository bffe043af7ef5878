/** Steps of the build that run on the packaged libraries. No command uses them. */
@NullMarked
package io.tierflow.cli.packaging;

import org.jspecify.annotations.NullMarked;
