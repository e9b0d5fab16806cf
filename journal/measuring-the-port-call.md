# Measuring the port call
`bench portcall` has named cases, so that every change is measured alike, and a digest that sets two builds side by side.
