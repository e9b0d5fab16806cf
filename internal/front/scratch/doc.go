// Package scratch keeps what an import or export must remember in bounded memory, and spills the rest to disk.
package scratch
