# Old roots, and upkeep under load
