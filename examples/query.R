# Reads the North Sea's records into a data frame. Needs install.packages("jsonlite").
base <- Sys.getenv("TIDEWATER_URL", "http://127.0.0.1:8080")
token <- c(Authorization = paste("Bearer", Sys.getenv("TIDEWATER_API_TOKEN")))

# JSON, because a download that is cut short can't parse.
address <- paste0(base, "/api/query?bbox=-5,50,15,62&fields=scientificName,eventDate,decimalLatitude,decimalLongitude")
answer <- jsonlite::fromJSON(url(address, headers = token))
records <- answer$records

cat("Tidewater root", answer$root, "\n")
commonest <- head(sort(table(records$scientificName), decreasing = TRUE), 10)
cat(sprintf("%s: %d\n", names(commonest), commonest), sep = "")
