# What a new station and a retirement cost
