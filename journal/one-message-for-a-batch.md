# One message on a link for each batch

