# Asking the shore
