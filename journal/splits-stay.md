# A segment that splits off stays with its group
