# Completion of the tierflow command for bash and zsh. Source this file, with tierflow on PATH.
source <(tierflow generate-completion)
