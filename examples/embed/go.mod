module example.org/embed

go 1.26.0

require tidewater v0.0.0

// The module has no public home yet, so name your checkout here, and run go mod tidy.
replace tidewater => ../..
