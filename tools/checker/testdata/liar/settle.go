package settle

import "tidewater/tools/checker/lie"

var spoil = lie.Spoil
