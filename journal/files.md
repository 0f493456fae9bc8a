# Loading and exporting files
