# Files with two readings
